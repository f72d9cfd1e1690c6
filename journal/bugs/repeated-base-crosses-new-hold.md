# A base never finished if a hold or a split divided its span between two attempts

State: fixed

**Found by:** a model developer, who ran `TestBackupSeeds` on 400 seeds. Two of 640 show it. It was not run on real processes.

**How it showed:** `backup create` waited for ever, and `status` had "start_timestamp ... is below the GC threshold". In a scripted sibling, the keys that a split had separated from an unavailable shard got no base.

**Cause:** A plan replaces only the requests that are not in progress. A failed request goes to the next replica at once, so it could be in progress at every plan, and kept its span.
Each attempt took the lowest timestamp of any hold in that span. After a new legal hold it asked for that history of the other keys too, which their shard no longer had.
If the shard still had it, the base got earlier versions of keys without a hold.

**Fix:** Each attempt ends at the first bound of a hold or shard, by the same division as the plan. The other keys stay due, and the next plan requests them.

**Test:** `TestBaseFinishesIfAHoldDividesItsSpanBetweenAttempts` and `TestBaseOfASplitShardIsIndependentOfItsUnavailableParent` in `internal/simulation`.

**Cost:** After a split during a base, the keys of the new shard wait for the next plan, which is due within 5 s.

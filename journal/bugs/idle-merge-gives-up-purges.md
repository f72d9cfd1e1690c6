# A recovery gives up intact purges after a power loss and a merge with an idle shard

State: partly fixed

- Group: Erasure and access
- Trigger: After a power loss, a shard merges with one that was idle or down, the merge cannot record the receipts of that time, and `recover` follows before that time is erased
- Effect: Its intact purges of that time are `given_up`
- Workaround: Repeat those purges.

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** Ten purges committed on one shard while its neighbor was idle. After a power loss they merged, and a `recover` followed before that time was erased.
The nine purges since the neighbor's last entry were `given_up`, although their rows stayed deleted.

**Cause:** A gap starts at the end of its shard's log. In a plan it has no keys, so it applies to all keys of the merged shard.

**Rejected by argument:**

- The former bound in the plan. A [plan is never erased](recovery-plan-keeps-bound.md), so a later purge of that key would be reported as `erased` while every node has it.
- A later start, from the newest timestamp on the winner's disk. The voters' copies can be of different times, and the winner may have lagged, so a lost purge could count as kept.
- The shard's ID in each receipt. It misses cross-shard purges, and a directory on old disks issues an ID again.
- A merge that waits, as it does [for change files](merge-breaks-backup.md). A plan needs the gap until its time is erased, so each power loss would stop merges for up to the erasure deadline,
  and for all of a legal hold. The merge that removes a purged bound could not wait at all, because that erasure waits for it.
- Dropping the gap if the directory has no receipt in it for the shard's keys. The directory may be on old disks too, and a lost purge would then count as kept.

**Fix:** From cluster version 7, the merge reads the receipts of the gaps' times. Its last step names the purges that have keys of only one shard, and the other shard's gaps record them as foreign.
That needs no key, and no trust in the directory: a receipt that is missing leaves its purge in doubt, and one that exists says which keys its purge has.

**What is left:** A purge is still given up if the merge could not read its receipt within 2 s, beyond 4,096 such purges in a shard, or if the merge preceded cluster version 7.

**Tests:** `TestRecoveryKeepsAPurgeFromTheLogGapOfAMergedNeighbor` and `TestMergeKeepsInDoubtEachPurgeWithAKeyOfTheShardOnOldDisks` in `internal/simulation`.
The first is expected to fail with receipts that do not answer.

**Cost:** A merge of shards with gaps scans the index of their receipts once, and stores 27 bytes for each such purge until the gap is erased.

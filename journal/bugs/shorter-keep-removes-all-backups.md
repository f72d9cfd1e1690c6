# A shorter `--keep` deletes every base at once

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** `backup schedule --keep 120s` succeeded on a repository whose bases were 125 s old. Seconds later no time was restorable.

**Cause:** Nothing compared the new value with the ages of the bases.

**Fix:** A shorter value is refused unless the newest base of every key is at most half as old, which is the room that any schedule leaves for a new
base. The error names `backup create`. Deferring the value until new bases exist was rejected: one unavailable shard would then suspend the deletion
of purged rows.

**Test:** `TestShorterKeepIsRefusedUntilEverySpanHasARecentBase` in `internal/simulation`.

**Cost:** A new refusal. A shorter `--keep` can no longer delete the only bases of a full repository.

# The merge of a purged bound moves new rows to fewer voters

State: fixed

**Found by:** a model review of [the check of voter counts](merge-lowers-voter-count.md), and reproduced in the simulation.

**How it showed:** A shard of five voters split its rows off to remove a purged bound. A row arrived in the empty part, which then merged into a shard of four voters.

**Cause:** That merge skipped the check, because its source was assumed to be empty.

**Fix:** A target with fewer voters cancels the merge at a step with a version. After any cancelled merge the source splits again, at its first version.

**Test:** `TestMergeOfAPurgedBoundMovesNoRowToFewerVoters` in `internal/simulation`.

**Cost:** The next offer follows 10 s later, and the split leaves one more shard.

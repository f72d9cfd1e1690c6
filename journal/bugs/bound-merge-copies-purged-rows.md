# The merge of a deleted bound copies the rows of a later purge

State: fixed

**Found by:** a model review of purged bounds, and reproduced in the simulation.

**How it showed:** The row at a bound was deleted, and the shard's other rows were purged within one history. The merge copied all of them. Under a retention policy
every bound has such a deletion, so by reading all shards of an offboarded tenant would be copied into one. No answer was wrong.

**Cause:** The merge waited for the oldest deletion of the bound, and only visible rows were split off.

**Fix:** If the deleted rows before the first visible one exceed a quarter of `--split-size`, the limit of any other source, the bound moves to the first of them and stays marked.
Always doing that would move a bound under a policy at each step of the GC threshold instead of once in each history.

**Test:** `TestMergeOfAPurgedBoundCopiesNoLargeHistory` in `internal/simulation`. It copied 131,770 bytes before.

**Cost:** The leader reads up to that many bytes before it moves a bound.

# A lazy append still starts a log write at once

State: fixed

**Found by:** a count of the causes of syncs. A cell synced 150 times a second for 111 batches. No release has it.

**How it showed:** Only as cost. [An experiment](../cross-shard-cost.md#each-change-alone-on-separate-machines) had found no difference between lazy appends that wait for a sync and those that do not.

**Cause:** The replica delayed its call of `Sync`, but `Append` requested the write by itself. Only the acknowledgement waited.

**Fix:** A lazy append starts no write while the node syncs for commits at least every 20 ms. Otherwise it has no sync to share.

**Test:** `TestLazyAppendsShareTheSyncsOfAnotherShard` in `internal/store`. The earlier test had entries so large that they shared syncs anyway.

**Cost:** None. A first fix let every lazy append wait, which changed the schedule of every scripted test. Three then failed: a replica took a second snapshot for one corruption,
a full disk lost 88 bytes after 84 restarts, and a recovery found no space. Those outcomes depend on the schedule, and were not traced.

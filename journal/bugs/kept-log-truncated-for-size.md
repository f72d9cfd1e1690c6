# A large log truncated the kept log of a corrupt replica

State: fixed

**Found by:** a model review of the kept logs, as an untried lead.

**How it showed:** In a simulated cluster, three nodes acknowledged a write, took a checkpoint, and found their tables corrupt. Another shard's writes then filled their logs.
After a recovery with the other two nodes the shard stayed unavailable, because no log had the write any more. Only giving it up would have helped.

**Cause:** To release old segments, `releasePins` truncated a kept log to its checkpoint before it copied the rest forward. That checkpoint's tables were the corrupt ones.

**Fix:** The log is truncated only after a leader has offered a snapshot. Otherwise it is copied whole, as it already was [for erasure](kept-log-delays-erasure.md).

**Test:** `TestKeptLogsThatAreRewrittenForSizeKeepTheLastCopiesOfAWrite` in `internal/store` failed without the fix. It was not run on real processes.

**Cost:** While a corrupt replica has no leader and the node's log is over its budget, the loop [reads the whole kept log into memory](kept-log-rewrite-memory.md) for each copy, as it does an orphan's.
The node's log then exceeds its budget by up to twice the kept one. That was not measured.

# A snapshot from before a recovery replaced a kept log

State: fixed

**Found by:** a model review of the fix for [deposed leaders](restart-forgets-corruption.md), as an untried lead.

**How it showed:** In a simulated cluster, a leader was paused, and three nodes recovered the shard without it and acknowledged a write. They then lost their tables or manifests.
The leader resumed and sent its snapshot, which replaced the three logs. After the next recovery the write was gone.

**Cause:** A sender counted as deposed only if the kept log had a later term of the same epoch. Also, any peer's snapshot replaced a log that lacked its last entry,
although that entry may be one that the log's recovery gave up.

**Fix:** A later term of any epoch counts, unless the lineages show two histories, whose epochs prove no order. A snapshot that is not a leader's is refused
if such a log of a later epoch lacks its last entry.

**Test:** The four cases of `TestSnapshotFromBeforeARecoveryDoesNotReplaceAKeptLog` in `internal/store` failed without the fix. It was not run on real processes.

**Cost:** If only replicas with given-up entries remain, `recover` needs `accept-data-loss` on the damaged nodes first. So does a node without a manifest whose log
is of a replaced recovery with a higher epoch than its leader's, because an orphan log has no lineage to compare.

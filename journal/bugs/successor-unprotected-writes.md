# After `recover`, a span's writes could not be restored until it had a new base

State: fixed

**Found by:** a model tester of the backups, as a sibling of [the same gap after a take-over](take-over-unprotected-writes.md).

**How it showed:** In the simulation, a successor that wrote change files but no base was lost. No restore had its writes.

**Cause:** Change files continued a base of their own writer, or a recorded restore. A successor's rows are those of no single time of its predecessor.

**Fix:** The plan has each data shard's `resolved_through`, through which both clusters have the same writes, and the take-over records it. The successor writes its changes from there, or from the end
of the predecessor's coverage if that is earlier, [as far as the recovered directory knows it](restore-has-given-up-writes.md). A restore reads the predecessor's files only through that time. The history still reaches it after a long outage, because no threshold advances until `recover finish`.

Two designs were rejected by argument. `kept_through` is too high: the predecessor may have committed a prepared write below it, or unfrozen the source of a merge. And a reader cannot
infer the time from the start of the successor's first piece, because a writer that skips lost history starts anywhere.

A span still needs its new base, and the default restore is refused until then, in four cases. The shard may have served on old disks. The predecessor's files do not cover any common time. The history no longer reaches it, as after a
`recover finish` before the first change files, or a refused cross-shard write in an old log. Or the cluster version is below 5.

**Test:** `TestChangeFilesCoverASuccessorThatHasNoBase`, `TestRestoreOfASuccessorLacksTheWritesThatItHasGivenUp` and `TestChangeFilesCoverTwoSuccessorsThatHaveNoBase` in `internal/simulation`, and
`TestDataShardIsResolvedBelowEachWriteThatThePredecessorMayHaveCommitted` in `internal/recovery`. On three processes whose store refused bases, a default restore had the successor's put and purge, and not the given-up put.

**Cost:** 9 bytes for each data shard in a plan, and one span for each in the take-over's record. Each node reads the repository once after a recovery. The gate `SuccessorChanges`.

# After `recover`, a span's writes cannot be restored until it has a new base

State: open

**Found by:** a model tester of the backups, as a sibling of [the same gap after a take-over](take-over-unprotected-writes.md).

**How it showed:** In the simulation, a successor that wrote change files but no base was lost. No restore had its writes.

**Cause:** Change files continue a base of their own writer, or a recorded restore. A successor's rows are those of no single time of its predecessor.

**Fix:** The loss is no longer silent: `status` warns, the default restore is refused, and `--allow-stale` takes each span from the newest writer that has it.
Continuing the predecessor's files was not tried. The successor would have to write its changes from each shard's `kept_through`, or from the end of the coverage if
that is earlier. Those times belong to the predecessor, and may have left the history.

**Test:** The expected failure `TestChangeFilesCoverASuccessorThatHasNoBase` in `internal/simulation`.

**Cost:** Not measured.

# A shard that served on old disks continued the change files of the writes that it had lost

State: fixed

**Found by:** a model tester of the successors, by reading.

**How it showed:** All voters of a data shard returned to old disks and served again, while the directory kept its own. That exceeds the fault model. Until the span had a new base,
a restore succeeded, and had both the lost writes and the later ones, with and without a later `recover`.

**Cause:** A change file named a span and an interval, but not the log from which it came. The shard's timestamps passed the lost interval, so its new files continued the old ones.

**Fix:** Each piece names the [gaps of its shard's log](lost-purge-reported-erased.md) that it overlaps. A run that ends inside a gap without naming it has entries that the shard has lost.
The runs that name the gap then count only from its end, so the span gets a new base at the next plan, and the default restore is refused until then. The lost writes stay restorable with `--at`.
A successor continues such a span from the gap's start.

A writer could instead compare its gaps with the repository. That was rejected because every node would read every other's files after each power loss,
which `TestChangeFilesResumeAfterAPowerLossWithoutReadingTheLedger` forbids.

**Limits:** Those of the log gaps. It also misses the files of original voters that run on while their copies serve, once those files have passed the gap's end.

**Tests:** `TestRestoreLacksTheWritesThatAShardHasLostUnderACurrentDirectory`, `TestLostWritesStayRestorableAndTheLaterOnesGetANewBase` and
`TestSuccessorContinuesTheChangeFilesFromBeforeAShardsLostWrites` in `internal/simulation`. On six processes, the restore had the lost row before the fix, and equalled the cluster with it.
A write after the return was covered after 13 s, and after 7 s on current disks, which needed no new base.

**Cost:** 20 bytes in each piece and run that reaches a gap, from cluster version 6. A power loss needs no further request.
If shards merge after one, and `recover` follows before that time is erased, the successor may write their changes since the power loss again.

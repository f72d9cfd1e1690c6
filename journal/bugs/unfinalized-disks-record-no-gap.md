# A shard on disks from before `upgrade finalize` records no gap

State: fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). Release 0.11.0 has the bug for any old disks.

**How it showed:** The voters of a data shard returned to copies from before the finalization, while the directory kept its disks. That exceeds the fault model. A restore had both a lost write and the later ones.

**Cause:** The shard's cluster version returned to 5 with the disks, and was raised only after the entry that ends the gap.

**First fix, in 0.12.0 and 0.13.0:** Below version 6, a replica keeps its gaps in memory. The leader logs them once the shard has that version. Until then, plans and change files include them if the cluster has it.

A node that has not yet reached the directory cannot tell its disk from one of an unfinalized cluster, whose files must name no gap. It therefore looks in the repository for a run that ends inside the gap.
If there is one, or it cannot read the ledger, it writes no change across the gap until it knows the cluster version. Waiting without that evidence would stop the backups of an intact, unfinalized cluster whenever its directory is down.

**What remained:** The gap was lost if the voters restart, after a checkpoint, before it is logged. A restore can then mix both histories. A checkpoint of version 5 has no field for the gap, and 0.11.0 stops at an unknown one.
These were rejected by argument:

- Naming the gap in a later piece. After an ordinary power loss and upgrade, a base from inside the gap would count as lost.
- Naming the gap at once, or leaving its time uncovered. A writer that has restarted continues from the lost run's end, and so connects both histories again.
- Deriving the gap from the stored `rejoin`. That has only its start, and the restart's own election replaces it.
- Deferring checkpoints until the directory answers. Its outage would then stop the flushes of intact shards.

**Fix:** A leader [raises its shard to version 6 by itself](../one-baseline.md), without the directory, and before it serves. That one entry also has the gaps, so no checkpoint lies between the two.
The look into the repository is gone. A gap that an earlier release has already dropped stays lost.

**Tests:** `TestShardOnUnfinalizedDisksKeepsItsGapThroughARestart`, which was the expected failure, `TestShardOnDisksFromBeforeTheFinalizationRecordsItsGap`,
`TestShardOnUnfinalizedDisksContinuesNoLostWritesWithoutTheDirectory` and `TestUnfinalizedClusterContinuesItsChangeFilesWithoutTheDirectory` in `internal/simulation`.

**Cost:** One entry for each older shard.

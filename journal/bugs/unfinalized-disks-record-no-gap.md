# A shard on disks from before `upgrade finalize` records no gap

State: partly fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). Release 0.11.0 has the bug for any old disks.

**How it showed:** The voters of a data shard returned to copies from before the finalization, while the directory kept its disks. That exceeds the fault model. A restore had both a lost write and the later ones.

**Cause:** The shard's cluster version returned to 5 with the disks, and was raised only after the entry that ends the gap.

**Fix:** Below version 6, a replica keeps its gaps in memory. The leader logs them once the shard has that version. Until then, plans and change files include them if the cluster has it.

**Remains:** A node that has not yet reached the directory cannot tell its disk from one of an unfinalized cluster, whose files 0.11.0 must still read. Its change files name no gap, so a restore can mix both histories.
The gap is also lost if the voters restart, after a checkpoint, before it is logged.

Naming the gap in a later piece was rejected by argument: after an ordinary power loss and upgrade, a base from inside the gap would count as lost.

**Test:** `TestShardOnDisksFromBeforeTheFinalizationRecordsItsGap` in `internal/simulation`, whose restore is expected to fail if the directory returns late. On six processes, the restore equalled the cluster.

**Cost:** One more entry at the finalization for each shard that has had a recovery election since its leader started.

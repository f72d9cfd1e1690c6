# A repaired or restored node forgot its removed replicas

State: fixed

A model tester of replication found it, and a second one showed it on the directory shard. A shard moved away while two of its voters were down. A third
former voter rebuilt a corrupt manifest and caught up. When the last two returned with old disks, the five formed a second group, which returned a purged row
and lost an acknowledged put. A second directory acknowledged a legal hold and lost it.

**Cause.** Only the manifest recorded a removal, and catching up never restored that record. So the disk stayed damaged for ever, while `status` counted it as sound.

**Fix.** A descriptor in the node's catalog proves a removal too: the node refuses the snapshot and answers `KindErased`. A process creates its first replica only
after it has fetched and saved the catalog up to the sequence of a linearizable read. The directory's election can need a new voter before any read succeeds,
so such a voter is checked against the saved catalog, and the directory's descriptor is saved at once. A disk with an old manifest and an old catalog counts as
damaged until its node has saved the current records.

A split can recreate a removed child too, if a repaired parent repeats it. That child is erased as it starts, not up to a second later
(`TestSplitDoesNotRecreateAChildThatTheDirectoryProvesRemoved`).

The first version started the read at the first snapshot. That cost each node's first move a refusal and 200 ms, which a scenario on clocks noticed. The read that
each process makes as it starts serves instead.

**Tests.** `TestRepairedNodeRefusesItsRemovedReplica` and `TestRepairedNodeRefusesItsRemovedDirectoryReplica` failed on 5 and 10 of 10 seeds. Without the fix, the
simulation's profile `forgotten-removals` finds the replica again within 100 seeds.

**Cost.** One more report and one write of the cache for each start (not measured), and one field in a directory response.

# A replica that release 0.1.0 moved away is erased without its logged split

State: open

The [journal on pending splits](pending-splits.md) admitted it. Release 0.1.0 could move a parent's replica before a quorum held the child. If the upgrade falls into those seconds, the moved replica
is erased without applying the split in its log, and the child has one copy fewer until its peers send a snapshot. Losing rows takes two more lost disks in that time.

**Options, considered and not built.**

| Option | Why not |
|---|---|
| Apply the logged split | The entry may be a deposed leader's. Only its index and term prove the commit, and a descriptor has neither. |
| Take the child's ID in the catalog as the proof | It does not prove that this entry, at this index, created the child. A wrong guess makes a replica that differs from its peers. |
| Ask the peers, as 0.1.0 did | They forget the split once it is finished, and may all have left. Without a timeout, erasure would never finish. |
| Keep the files until the child has a quorum | The copy is useless unless it is applied. |

The last three would change every removal, and need the exhaustive check of splits first. The upgrade steps avoid the case.

**Test.** `TestReplicaRemovedByTheFirstReleaseKeepsItsLoggedSplit` is expected to fail.

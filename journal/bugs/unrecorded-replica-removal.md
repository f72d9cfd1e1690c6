# A node that lost its manifest held a removed replica before the directory recorded the removal

State: fixed

**Found by:** the simulation, in one of 32,000 seeds (28196, profile `forgotten-removals`).

**How it showed:** Node 3 led the directory, erased its replica after a move, and lost its manifest 16 ms later. The next directory
leader answered the node's read before the shard had reported the move. A voter that had missed the move then recreated the replica,
unverified and with a recorded loss. A peer's `KindRemoved` erased it 11 ms later.

**Cause:** The check was wrong. It assumed that the directory has a removal once the node's routing cache shows it, but a shard commits a
move first and reports it afterwards. In between, neither the disk nor the directory has a [proof](forgotten-replica-removal.md). The
node is in the state of a voter that lost its manifest just before its removal, and a voter that lost its manifest needs a peer's
snapshot for a recovery election. The directory still lists the voter, and its disk counts as damaged, so a second group needs three
damaged disks at once. The first guesses were wrong: skipped splits, kept logs and lineage play no part, and the seed has no split.

Reading that path showed a bug of the system. A descriptor that arrived during a snapshot's installation was ignored, because the shard
was busy. The removed replica then ran for up to a second, until the next report.

**Fix:** A new replica is checked against the catalog again after its installation.

The simulation's check was replaced; the fault and its timing are unchanged. It accepts the replica only while the node has confirmed its
catalog, that catalog lists the replica, and the replica has lost data and is neither verified, intact nor leader. It still fails
at seed 5 if the store ignores the catalog. A model reviewer agreed that the old check was wrong, but found the first replacement too weak:
it trusted the node's own belief that its catalog was current. The check therefore also refuses the replica if any node had the record
before the manifest was lost, and fails at seed 38 if the node skips its read.

Two ways to refuse that snapshot were considered and not built. Asking the other voters first repeats what the unverified replica does before it
votes. Ending a move only after the directory has recorded it would leave shards in joint configurations during each outage of the directory.

**Tests:** `TestRemovalRecordedDuringAnInstallationErasesTheReplica` failed on 10 of 10 seeds without the fix.
`TestReplicaWithUnrecordedRemovalStaysUnverifiedUntilItIsErased` scripts the seed's state and holds it for 5 s; it needs no fix.
Nor do `TestFormerVotersFormNoSecondGroup`, with two damaged disks, and `TestReplicaWithRecordedRemovalIsNeverRecreated`.

A later reading suspected that the node, cut off from the directory after it has confirmed its catalog, and two old disks could complete the former group. They can, but
those are three damaged disks: the replica has not caught up, so its disk still counts. A majority of the former voters has logged the move, and the election needs all five,
so each of that majority must have forgotten it. The same three disks lose a write without any move. In `TestFifthFormerVoterCompletesNoSecondGroup` all five former voters
reach only each other, with two damaged disks. They elect no leader, and the replica is erased without the directory. With an old disk on the fifth too, 10 of 10 seeds failed.

**Cost:** One lookup in the catalog for each new replica (not measured).

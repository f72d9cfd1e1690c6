# A fault of the repository moves no leader

## The problem

Leaders write the change files, and the directory's leader writes the ledger. A node that could not write while a peer could therefore gave up all of its leaderships.
So a wrong key or a hung mount moved client traffic, could overload the peers, and was an input of the leadership controller. A [false detection](bugs/cached-probe-restricts-node.md) caused elections.

## The rule

From cluster version 7, such a leader names one live voter of each shard as its **substitute**, in a message that it repeats every second. Detection is unchanged.

- The substitute of a data shard writes change files from its own replica. The leader keeps trying too, since only an attempt shows that its fault has ended.
- The directory's substitute writes the ledger, plans bases and expires files. It stays until it fails, stops or the leader changes, because each new writer restarts the bases in progress.
- An assignment counts only from the shard's present leader, and for 12 s.

No answer depends on an assignment, so this has no model of its own: a deposed leader could always write for any time, and the ledger's conditional appends and the coverage's computation from the files allow for that.

## Options

| Option | Verdict |
|---|---|
| Send each failed call of the repository through a peer | The first plan, since it would replace the detection too. Rejected by reading. The peer would upload rows of shards that it has no replica of. If it is then cut off, erasure rounds go on without it for those keys, and a purge is `erased` during its upload. A relayed call would also have to block a worker on the network, which the simulation cannot run. |
| Relay only the ledger's calls, which have no rows | Not built. It would close [slow-calls-delay-ledger](bugs/slow-calls-delay-ledger.md), because no new writer would load the ledger. It needs workers that the simulation can suspend. |
| Each follower decides by rank whether to write | Rejected by argument: a first-ranked follower with a cut link to the leader would leave nobody writing. |
| A substitute | Chosen. It has the rows anyway, so its own watermark covers its uploads. |

`write_monitor.go` and `write_attempts.go` therefore stay. `backup/leadership_handover.go` and `liveness.RestrictionNoRepository` serve only cluster version 6.

On five processes whose S3 mock refused one leader's key for 100 s, the loss of the cluster lost the last 4 s. That ran once.

By reading, a ledger's substitute that can write, but cannot reach some shard, stays the writer until the directory's leader changes.

## Interactions

| With | Effect, or test in `internal/simulation` |
|---|---|
| Leadership | `TestFaultOfTheRepositoryMovesNoLeader`. After a leader change the new leader writes. |
| Splits, merges, moves | Each message lists the present shards. A child waits for the next one, and a removed replica is no substitute. |
| Failed substitutes | `TestFaultySubstitutesAreReplaced`, `TestStoppedSubstituteIsReplaced`, `TestUploadFaultOfFourNodesThatTheProbeMissesKeepsTheLossBound` |
| Cross-shard writes, purges, holds, seals, loads | None: a follower's change files end at its resolved timestamp, as they did when it covered missed rounds. |
| Erasure | The substitute tracks its uploads like a leader. |
| Old disks | Only a verified replica writes change files. The ledger's writer reads no replica. |
| Restores | Unchanged: the directory's leader runs them, and needs the repository. |
| Recovery | The ledger's writer takes the repository over, whichever node that is. |
| Full disks, feeds, roles | None. |
| Mixed releases | Below cluster version 7 a node hands over. `runWithEachFaultResponse` runs the tests of faults with both. |

# The replication factor is fixed when a cluster is created

## Problem

A cluster could begin with one to four voters and grow to five. Four known cases then served purged rows and lost acknowledged writes:
[former sole voters](bugs/former-sole-voter-serves.md), [a copy left behind by a move](bugs/left-behind-copy-serves.md),
[a copy of the first learner](bugs/learner-copy-votes.md) and [three founders](bugs/three-founders-serve.md). The fault model of five voters
permits two old disks, and two disks from an earlier time can be a quorum of that time. Each entry shows two histories that no node can tell apart,
so no rule at the election fixes them. The partial fix, which took the length of `--join` as evidence, caused six outages of its own.

## Options

| Option | Result |
|---|---|
| More rules about `--join` | Three were built; the entries above have their numbers. Each left a case open, or made a healthy small cluster wait after a reboot. |
| Ask the listed nodes for a later configuration, and serve after a timeout | Safety would depend on the timeout. |
| **Never change the number of voters** | Chosen. No disk can come from a time with a smaller quorum. Users lose growth in place, and export and import instead. |

`init --replicas 1|3|5` selects the founders, and a move only swaps one voter. A single voter never moves, because its old copy would stay a quorum.
This removed the rules about `--join`, the log's flag 32, a flag of the peer protocol, the removal of voters, and the directory's count of nodes that
ran together, which [three](bugs/five-nodes-shrink.md) [earlier](bugs/five-voters-shrink.md) [bugs](bugs/five-voters-shrink-early.md) were in.

The removal of voters had a second user: [a voter that a given-up move had erased](bugs/given-up-move-erased-voter.md) was removed, and a repair added another.
The leader now gives it a new ID on the same node, in one entry instead of five.

## Clusters of earlier releases

A data directory with fewer than five voters may be current, or a backup from before a growth. Only the operator knows, so it needs a confirmation.

| Question | Choice | Rejected |
|---|---|---|
| The form of the confirmation | A file that the start consumes | A flag stays in the configuration, and would confirm a backup that is restored later. |
| Where the count comes from | The checkpoints and the committed log, read without a write. The earlier release still opens a refused directory. | The checkpoint and the directory's cache both lag a growth, so a cluster of five would be asked too. Opening the store rewrites its files. |
| An unfinished growth | Each shard keeps its count. A joint configuration ends, and a learner that replaces no voter is removed. | Finishing the growth keeps its code, and makes new backups with smaller quorums. |
| `tables/` and `log/` restored beside a current `IDENTITY` | Each start compares the replicas with the stored factor. | The first design checked only at the upgrade, and missed this. |

A shard that is smaller than the others has no copyset. It is repaired, but not balanced.

## Copies from a joint configuration

One lead was that such a copy completes a former quorum. In a growth, the old half was smaller than the fault model assumed, which is the problem above.
In a swap, both halves have the same size, and each step is logged by a majority of the configuration before it. So some voter of every former
configuration has a current disk that knows the next step, and an election without witnesses needs every voter.

`TestDisksFromEachStepOfAMoveCompleteNoFormerQuorum` copies one of three or two of five disks at each step of a move, moves the shard off all those nodes,
and cuts them off together. They elect no leader in 60 runs. With every disk an old copy, all 60 runs fail. The simulation also checks the size of both halves of each configuration.

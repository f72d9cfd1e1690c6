# Disks from when a cluster had one or two nodes served again after it had grown

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestBackupsFromBeforeAGrowthDoNotStart` and `TestClusterOfOneNodeAdmitsNoOtherWithAnyJoinList`.

- **Found by** a model tester of erasure, on real processes. `c2d327b` has it too.
- **Symptom.** A cluster of one node was backed up and grown to five. That disk was restored after a reboot. A latest read returned a purged row,
  even with all four peers running. With the peers paused or down, the node also acknowledged a put, which was lost (4 of 4 runs). It could
  then stay apart, as a cluster of one. Two founders showed it if both disks were restored.
- **Cause.** A recovery election needs every voter of the replica's own descriptor (`canRecover`). That is safe while one of them has a disk
  that knows the later configuration. With one or two voters, the two old disks of the fault model can be all of them. Only a witness
  [reveals it](former-sole-voter-restored.md), and a reboot removes the witness.

## Why the disk cannot decide

Take two histories. In one, a sole node loses power and reboots. In the other, its disk is copied at that instant, the cluster grows, and the copy
is restored after a reboot while the peers are unreachable. The node has the same files, no witness and no reply in both. With the same flags too,
it either serves in both, or a real sole node waits after each reboot. So a fix needs evidence outside the disk, and must require it before a cluster grows.

## Fix

The length of `--join` is that evidence. For a shard of one or two voters, each node does exactly one of two things (`replica/small_shards.go`):

| `--join` | As leader | After a reboot |
|---|---|---|
| As many addresses as the shard has voters | It adds no voter unless the other voter has another list, and admits no node. | It votes in a recovery election, as before. |
| Any other number, or none | It adds voters. | Its replica counts as having lost data, so an election needs `tidemark recover`. |

A node with such another list is therefore among the former voters, and their election needs its vote. A restored founder catches up once a leader contacts it.
The rule only sets an input of the rejoin machine, whose exhaustive check already covers known losses. A permit for a loss begins an epoch, so
even a mistaken `recover` shares no term with the real history. `tidemark local` lengthens the list itself.

| Rejected | Why |
|---|---|
| A new flag for small clusters, which this file first recommended | Every existing sole node would have waited after its next reboot. Its `--join` already says the same. |
| "At most as many addresses as voters" | A node that joined through one address would have stopped the growth at two voters whenever it led. |
| Let an intact voter vouch for a rebooted one with a long list | It can be the copy that a moved directory left behind. |
| Probe the listed addresses, and serve after a timeout | It helps only if a peer replies in time. |
| Record the growth on disk | The backup is older than the record. |

**Three cases remain,** each with two histories like those above. This file first named only the first.

- Founders start on such disks with their original short list. That takes a restore of the configuration too, or a cluster that grew under an earlier
  release and has skipped the upgrade step.
- The disk has a witness, because [a moved node left it behind](left-behind-copy-serves.md).
- The shard had three voters, and [the third missed the growth](three-founders-serve.md).

The fix also caused four outages: [a restart that needed `recover`](restart-needs-recover.md), [a first `recover` that failed](first-recover-fails.md),
[shards that kept two voters](shards-stay-at-two.md) and [a local cluster that did not start](local-short-list.md).

**Tests.** `TestFoundersOnDisksFromBeforeGrowthServeNoDeletedRow` was the expected failure on real processes. In the simulation,
`TestFoundersOnDisksFromBeforeGrowthWaitForTheirCluster` restores copies from each step of a growth, and 16 of its 20 seeds failed without the
second row. All 20 of `TestOneOrTwoFoundersGetNoVoterAndRecoverFromAReboot` failed without the first. `TestRecoverStartsASoleNodeThatRebootedWithALongerList`
has the operator's path. `TestKnownBugFoundersRestoredWithTheirShortListElectALeader` is expected to fail.

The simulation's profile `founders` now takes the operator's steps: it restarts one or two founders with a longer list, and runs `recover` for a shard that
waits after a reboot before it has three voters.

**Cost.** One restart before a cluster of one or two nodes grows, as in `128b67c`. From that restart until a shard has three voters, a reboot needs `tidemark recover`.
So does each reboot of a small cluster whose `--join` has the wrong length. No format changes.

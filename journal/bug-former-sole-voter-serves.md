# Disks from when a cluster had one or two nodes serve again after it has grown

State: open

- **Found by** a model tester of erasure, on real processes. `c2d327b` has it too.
- **Symptom.** A cluster of one node was backed up and grown to five. That disk was restored after a reboot. A latest read returned a purged row,
  even with all four peers running. With the peers paused or down, the node also acknowledged a put, which was lost (4 of 4 runs). It could
  then stay apart, as a cluster of one. A backup from after the growth is safe (2 of 2).
- **Cause.** A recovery election needs every voter of the replica's own descriptor (`canRecover`). That is safe while one of them has a current disk,
  which knows the later configuration. With one or two voters, the two old disks of the fault model can be all of them. Only a witness
  [reveals it](bug-former-sole-voter-restored.md), and a reboot removes the witness.
- **Extent.** Two founders show it if both disks are restored. With three or four founders, two restored disks and the later nodes down, a read
  got no answer within 8 s (3 runs each). By reading, a backup from any moment at which a shard had fewer than three voters is affected,
  and so is one from a growth to three or more nodes that was still under way.
- **Test.** `TestFoundersOnDisksFromBeforeGrowthServeNoDeletedRow`, an expected failure for one and for two founders.

## Why waiting more cannot fix it alone

Take two histories. In one, a sole node loses power and reboots. In the other, its disk is copied at that instant, the cluster grows, and the copy
is restored after a reboot while the peers are unreachable. The node has the same files, the same flags, no witness and no reply in both. So either
it serves in both, or a real sole node waits after each reboot. A fix needs evidence outside the disk, and must require that evidence before a cluster grows.

| Option | Why it is no fix. None was built. |
|---|---|
| Wait for the other `--join` addresses | A cluster grows with a list of one address. A small cluster whose list names nodes that never ran would wait after each reboot. |
| Probe those addresses, and serve after a timeout | It helps only if a listed peer replies in time. A reply must also show a later configuration, since the peer may be a learner. |
| Record the growth on disk | The backup is older than the record. |

## Recommended design

Make the intent to stay small a setting, which a restore of the data directory does not roll back.

1. A node with that setting recovers a shard of one or two voters by itself, as today. The cluster adds no voter while a voter has the setting.
2. Without the setting, an Unproven replica of a shard with fewer than three voters needs a permit from `tidemark recover`, whose prompt already
   excludes restored disks. It rejoins without one once a peer shows it a later configuration. A process restart with a witness needs neither.
3. `tidemark local` sets and removes the setting itself.

Step 2 is one more condition in `canRecover`, and belongs in the exhaustive check first. The restored node must also find peers that its disk does not know.
The cost is one restart before a small cluster grows, and an upgrade step for existing small clusters. A restore of the whole machine would
bring the setting back, so the manual must still say to discard the backups from before a growth.

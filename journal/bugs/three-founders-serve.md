# Two old disks and a founder that missed a growth serve as a cluster of three

State: fixed

**Fix.** [Shards no longer gain voters](../replication-factor.md), and the length of `--join` decides nothing. The rest of this entry describes the earlier design.
Regression tests: `TestOldDisksAndAFounderThatMissedItsRepairElectNoLeader` and `TestDiskWithFewerVotersThanTheReplicationFactorDoesNotStart`.

- **Found by** a model tester of [the fix for former sole voters](former-sole-voter-serves.md), on real processes. `128b67c` and `b80e273` have it too.
- **Symptom.** Founders 1 and 2 of three were backed up, and founder 3 went down. The cluster grew to five running voters. Both backups were restored after a reboot,
  and founder 3 started on its own disk. The three acknowledged a put that was lost (5 of 5 runs with the later nodes down). With those running, a latest read
  returned a purged row in 2 of 5 runs. Nothing happened if founder 3 had run after the growth (3 of 3).
- **Cause.** Three voters commit a change of membership on two disks, and both can be old copies. A recovery election then has every voter, and none knows of the change.
  Each growth from one or two nodes passes through three voters too.
- **Test.** `TestKnownBugTwoOldDisksAndAFounderThatMissedTheGrowthElectALeader` is expected to fail.

## Why no fix keeps a cluster of three available

In one history, node 3 stops, and nodes 1 and 2 then lose power. In the other, their disks are copied at that instant, the cluster grows, and the copies are restored
while the later nodes are unreachable. The three have the same files, witnesses and replies in both. Their lists can be equal too: the manual lets a cluster of three have five
addresses, and lets one with three addresses grow. So they serve in both, or a cluster of three needs an operator after a power loss.

| Attempt | Result |
|---|---|
| Apply the rule of one or two voters to three (`minRedundantVoterCount = 4`) | Built. Three nodes with three addresses got no fourth voter, which the replacement of a disk needs. Three with five addresses waited after a power loss. |
| Three voters wait after a reboot only if `--join` is longer, and always may grow | Built. The test's founders waited, but so did a real cluster of three with five addresses: `TestThreeVotersWithLongListsRecoverFromAPowerLoss` failed in 10 of 10 seeds. Founders that keep three addresses gain nothing. |
| Add no voter until all three have applied the change | Not built. The same two disks then hold the only copies of each write, so the same restore loses it. A dead voter would also block its own replacement. |

**Workaround.** Discard the backups from before a growth, and give a founder that was down throughout it an empty data directory.

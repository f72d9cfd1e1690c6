# One baseline, and clusters that raise themselves to it

## The problem

Release 0.13.0 could run beside any release from 0.7.0 on. That took 85 references to 39 gates outside `shard`, a second live restore in the command, and five source
archives (9 MB) that every run of the compatibility tests built. Each new feature had to work at six cluster versions. Two losses could not be fixed while old programs had to run:
[concurrent-undo-returns-unnamed-rows](bugs/concurrent-undo-returns-unnamed-rows.md) and [unfinalized-disks-record-no-gap](bugs/unfinalized-disks-record-no-gap.md).

Old **programs** may go. Old **data** may not: every data directory and repository must still open.

## The design

1. **Outside `shard`, every gate up to 6 is on.** `GetClusterVersion` is never below 6.
2. **A shard raises itself.** A leader below 6 refuses all requests, applies its whole log, and logs one entry with the version and its log gaps. It needs only its own quorum.
   The directory's first write raises the cluster's record. Neither asks the other nodes, so a dead one strands nothing, and neither goes to 7, so 0.13.0 can still take over.
3. **The handshake keeps old programs away,** which is what makes 2 safe without the pins of a finalization. This release speaks peer protocol 8, with the encoding of 7. It accepts a peer of protocol 7
   only if its own files have version 6, and that peer's record has no lower `max_version`. A node that meets such a peer at a `--join` address during its start exits with the remedy.
4. **The client keeps one check:** below version 6, it refuses the requests with fields that old nodes ignore. `recover` likewise makes no plan for such nodes.

Production code lost about 430 lines net. No request path got faster or slower by a measured amount; none was measured.

## Options

All were decided by argument, except where a test is named.

| Option | Why not |
|---|---|
| Refuse old data until it has had one start on 0.13.0 | It would remove about 830 lines of migrations, but a backup of a disk would need two binaries. |
| Run the ordinary finalization at the start | It needs every node. A dead one would have to be declared destroyed first, and that needs a serving directory. |
| Let shards follow the directory's version, as for version 7 | A shard on old disks would serve at version 5 while the directory is down. That is the known loss. |
| Pin version 7 on a raised node, and refuse protocol 7 for good | Simpler, but it closes the way back to 0.13.0 without an operator's decision. |
| Pin version 6 at the first start | One node that is upgraded by mistake could not return to its release. |
| Log the version and the gaps in two entries, as 0.13.0 does | A checkpoint between them loses the gap. One entry works because each command is checked at the version that the previous one left. |
| Log the version before the `Rejoin` | The rejoin protocol and the erasure watermark both rely on that entry's position. |
| Make the client refuse an old cluster altogether | A recovery of 0.13.0 can reset the version to 1. All new clients would then fail until someone finalizes. |

## Wrong guesses

- **Every shard can log a version.** The frozen source of a merge refuses the command when it applies it, so a leader that waits for it would never finish the merge. It now serves its merge at its own version, and is raised if it thaws.
  The release of its receipts therefore keeps its gate.
- **`ReportBoundaryMark` is code for old programs.** It repairs replicas that 0.8.0 and 0.9.0 have *stored* differently, so it stays. So do the clock history's offsets in responses and the merge's checks of a cursor, which cost a line each.
- **The simulation needs no old release.** Without one, no old shard would have data. A node with `MaxVersion` below 6 now skips the raise, which only the simulation can select.
  At version 5 it carries the whole load. At versions 1 to 4 it would propose gated fields, so seeds raise those before the load, and scripts use plain writes. The golden clusters have the real data.

## Interactions

Tests are in `internal/simulation`, unless a package is named.

| With | Test, or why there is no interaction |
|---|---|
| Splits | A child inherits its parent's version, and a leader below 6 starts no split. `TestGoldenClusters` in `cli` replays a split that a kill interrupted, for each format. |
| Merges | `TestOldClusterIsRaisedInEachPhaseOfAMerge`, `TestMergeAcrossARaiseKeepsOneBackupPeriod` |
| Moves | The raise is an ordinary entry. The archive `unfinished-growth` in `cli` has a learner and a joint configuration. |
| Cross-shard writes | `TestGoldenClusters` has unresolved ones. Seeds that begin at version 5 raise under load; the first 300 seeds with a raise from seed 1000 on have passed. |
| Purges and cutoffs | The same seeds, with the checker. `TestGoldenClusters` reruns named purges. |
| Erasure | `TestManualBoundOfARowDeletedBeforeAnUpgradeLeavesEveryFile`; the seeds' scan of all files |
| Holds, seals, loads | `TestGoldenClusters` |
| Undo | `TestRollingUpgradeOfAnUnfinalizedClusterIsRefused` in `compatibility` refuses a live restore on old nodes. The raise changes no mark. |
| Feeds | They keep no state on disk. The seeds with a raise can have consumers. |
| Backups and restores | `TestUnfinalizedClusterContinuesItsChangeFilesWithoutTheDirectory`, `TestUpgradeRemovesTheStaleBoundsOfAnEarlierRestore`; the golden repositories of 0.8.0 to 0.13.0 in `cli` |
| Recovery | `TestOldClusterThatNeedsARecoveryIsRaised`, `TestPoliciesAreComparedAfterARecoveryThatLostTheClusterVersion`; the archive `recovered` in `cli` |
| Old disks | `TestShardOnUnfinalizedDisksKeepsItsGapThroughARestart`, `TestShardOfEachOldVersionIsRaisedWithoutTheDirectory` |
| Full disks | The entry bypasses the leader's refusals, as a `Rejoin` does. Only the seeds' faults cover it. |
| Roles | The raise has no caller. A recovery's report now has the roles at every version. |
| Mixed releases | `TestOlderClusterIsRaisedToTheBaselineWithoutOneOfItsNodes` and `TestRollingUpgradeFailsNoCall` in `compatibility`, `TestEarlierReleaseIsRefusedUntilItIsKnownToBeTheBaseline` in `directory`, `TestSeedsRollBackAndFinalize` |

## What remains

- A finalized 0.12.0 has the protocol and the cluster version of 0.13.0, so nothing refuses it. That mix is untested.
- The tests' older program is 0.13.0 with `--max-version=3`. No test runs a real one any more. One manual run with three nodes of 0.9.0 showed the refusal,
  the return to 0.9.0, the raise without one node, that node's refusal and return, and the finalization.
- A frozen source that returns to old disks keeps its gap only in memory until its merge ends.
- Two tests went with the branches that wrote their input: a successor's repository from version 4 without a base, and a merge that drops a gap below version 6. The readers of both remain.
- An untraced lead: `TestUnfinalizedClusterContinuesItsChangeFilesWithoutTheDirectory` fails without the 14 s that its setup has always spent between the first backup and the power loss.
  The repository's period then does not grow while the directory is down. A cluster that begins at version 6 does the same, so the raise is not the cause.

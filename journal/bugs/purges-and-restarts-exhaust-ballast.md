# After many purges, restarts on a full disk still exhaust the ballast

State: fixed

**Found by:** a model tester of the disks and feeds. 0.11.0 has it too: the fix of [restarts-exhaust-ballast](restarts-exhaust-ballast.md) was incomplete.

**How it showed:** Another program filled the volume of one of three nodes of 256 MiB, and a client sent 25,000 purges of short prefixes. The full node was then killed
and started every 0.8 s. In three runs, start 21, 12 and 11 failed with "open log: the batch does not fit". Without the purges, all 90 starts succeeded.
No acknowledged write was lost.

**Cause:**

1. The healthy majority refuses no purge, so the full follower logged them until `IsExhausted`. The last entries could not be flushed, and kept their segment and all later ones.
2. That level halves with each start that cannot refill the ballast, so the node then logged more.
3. A node had no disk state until its first maintenance. After each start it caught up as if it had space, even with rows.

**Fix:** A follower that its quorum does not need logs writes only while three times its log, up to half of the log's reservation, fits above the full space for a start.
It counts each append against that, because a catch-up is faster than the measurements. `Open` measures the disk.

The follower now falls behind sooner, which showed a sibling: below the log's reservation it discarded its tables for a snapshot that still could not fit. It now counts that deficit.

On real processes, all 90 starts succeeded in the tester's default case, its control, its case of large purges (twice), and that case with three full disks.
With three full disks, [the earlier reproduction](restarts-exhaust-ballast.md) still fails in about two runs of five, so this fix covers only a follower that its quorum does not need.
So did 450 starts after 18,000 purges, with 692 KiB left after 100 and 676 KiB at the end.

**Failed attempts:**

| Attempt | Result |
|---|---|
| Only the limit, without the measurement in `Open` | The simulated test passed, but real start 18 failed. Single starts added up to 136 KiB to the log. |
| The limit for all entries | `TestFullLeaderKeepsTheSpaceForItsNextStart` failed. Such a follower also could not advance its GC threshold, which frees space. |

**Limit:** The factor of three is an estimate: one test had 2.6. A follower that its quorum needs logs everything, and a snapshot's tombstones may still take space down to the part for a start.
A manifest that has no space for its rewrite still grew by about 50 bytes with each start.

**Test:** `TestFullFollowerRestartsAfterManyPurges`, `TestRestartedFollowerLogsNoRowsBeforeItsFirstMaintenance` and `TestFollowerKeepsItsOutdatedTablesIfTheSnapshotCannotFit` in `internal/store`.

**Cost:** A full follower stops applying purges at 3/16 to 11/16 of the log's reservation, instead of 3/16 or less. Below that, no purge frees its space, even after a restart. No format changes.

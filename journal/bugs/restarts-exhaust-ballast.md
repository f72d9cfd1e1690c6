# Each restart on a full disk uses ballast for good

State: partly fixed

- Group: Outages and crashes
- Trigger: All voters' disks are full, large purges continue until one is refused, and the nodes then restart about 15 times or more
- Effect: A node exhausts its ballast and does not start, or reads time out
- Workaround: Free space on that volume

**Found by:** a model tester of earlier leads.

**How it showed:** On volumes that another program had filled, with about 1 MiB of ballast left after purges, a node failed to open its log after 23
to 29 restarts.

**Cause:** Each start adds about 64 KiB to the log, and three things kept it there:

1. `limitLogOnFullDisk` truncates after a step of writes, but counted only those since the last start.
2. Without a quorum, an uncommitted entry kept its segment, and segments retire in order.
3. Purges continue down to half of the log's reservation, but a large flush stopped at three quarters. So the records of the last purges, up to 1 MiB, could not be
   flushed, and kept the oldest segment. That needed no restart.

**Fix:** The short segments of earlier runs count as growth. Once they exceed a step, uncommitted entries of up to one step are rewritten. While the full disk calls for a
truncation, write buffers no larger than the log's reservation may be flushed down to the part kept for a start, if the tables share the log's volume. No format or write order changes.

The reproduction first passed in 6 of 6 runs, with 940 to 1,564 KiB of ballast left after 60 restarts. Later runs of the same commit failed.

**Failed attempts,** on three processes with 60 restarts:

| Attempt | Result |
|---|---|
| Only the first change | A node failed after 13 restarts. It sufficed with purges a twentieth as large, where the old code failed after 36. |
| Also refuse purges once twice the log's growth could not be flushed | 2 of 3 runs passed, with 6 or 7 purges instead of 15. `TestRangeDeleteIsAppliedAlthoughFullBuffersCannotBeFlushed` failed. |
| Let every flush use seven eighths of the reservation | 3 of 3 runs passed, but the same test failed. |
| Let small buffers do so only after restarts | 4 of 5 runs failed, after 15 to 25 restarts. The flush was probably too large by then. |

**What is left:** A model tester who [reran the regression suites](../regression-suites-of-0.13.0.md) saw the unchanged reproduction fail on busy cores. All three volumes are full, large purges continue until one is refused,
and all nodes restart about once a second. One or two nodes then lose 64 KiB with each start. One failed at start 20 with "open log: the batch does not fit", and in another run a get timed out after start 14.
No acknowledged write was seen lost. The control without restarts passes.

| Commit | Runs that failed |
|---|---|
| `c1d94eb6`, which recorded the fix | 2 of 4 |
| `6eb0c2a0` | 1 of 4 |
| `df0da41c` | 2 of 5 |

The cause is inferred from the files, and was not traced. The node keeps the segments of the purges, of 1.3 and 2 MiB, and so every later one. Its `MANIFEST` already has 1.4 to 1.6 MB,
and the checkpoint that would release them seems not to fit in the 1 MiB that is left. [The later fix](purges-and-restarts-exhaust-ballast.md) keeps space only on a follower that its quorum does not need.
No fix caused this, and no further fix was attempted, for lack of time.

In process, five full nodes with 1 to 4 MiB free and 10 to 200 long spans in each purge failed to start in 11 of 16 combinations, within 62 restarts. Two passed 301 restarts.
In the other three, a purge got no response within 5 s, which was not examined.

The log also grows while the entries of its oldest segment can be neither flushed nor rewritten: with write buffers above the log's reservation that do not fit,
or with more than a step of uncommitted entries and no quorum. Both follow from the code; no test isolates them.

**Cost:** A node that restarts on a full disk truncates sooner, so a replica that is down meanwhile may need a snapshot. During such a flush the node may refuse range deletes.

**Test:** `TestRestartsOnAFullDiskUseNoSpaceForGood`, `TestRestartsWithoutAQuorumKeepSpaceAndUncommittedEntries` and `TestRestartsFlushIntoTheLogReservation` in `internal/store`.
The first was weakened with the fix: it allowed a loss of 12.5 KiB, and its power losses removed the unsynced filler, so those disks were empty. It has its original bound at 22 restarts again,
keeps the filler, and allows no loss from then on. `TestFullQuorumRestartsAfterLargePurges` is expected to fail.

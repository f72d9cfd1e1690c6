# One flipped bit keeps a node on a tight disk down

State: open

A model tester of the log's repair flipped one bit in the last segment of one node of five. Its log had 143 MiB, and its disk had 160 MiB free and accepted puts. Every start
exited and asked for 170 MiB, although four peers served every shard. `c2d327b` repaired the node in 1 s. No data is lost. The operator must add space or create `accept-data-loss`.

**Cause.** Since [the fix for tight disks](bug-set-aside-no-room.md), `raftlog.Open` refuses unless a copy of the intact entries fits beside a quarter of the disk's reserve.
It decides before the node can learn that its peers have every entry.

**Why it is open.** It was found too late for a change of the log's recovery, and none was tried. Cutting the log in place, or starting without the copy, would bring back the lost writes of that bug.

**Recommended design.** Copy nothing in the common case. Keep the valid prefix in place as part of the live log, and set aside only the damaged segment and those after it:

- The `.start` file names the last batch of the prefix, so that replay continues from that batch into the new generation. This changes the format.
- The damaged segment is not truncated. The live log reads its valid part in place, and it is removed only when neither use needs it.
- Entries of later runs are copied as now. Damage to an early segment leaves many, so a second step would index them in place, as `restoreSource` already does, and drop the copy altogether.
- `TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite` and `TestInterruptedCopyContinuesInItsSpace` must still pass.

**Test.** `TestCorruptLogIsRepairedWithoutSpaceForACopy` is expected to fail.

**In the simulation.** Seeds 11506, 15086 and 19202 at `bd95d2c` met this refusal on a disk that a fault had filled, and failed, because the error did not
say that space was the cause. It now wraps `ENOSPC`, like every other start on a full disk. The simulation accepts those, and requires the node to start
and catch up once the space returns. So the random seeds do not detect this bug; only the test above does.

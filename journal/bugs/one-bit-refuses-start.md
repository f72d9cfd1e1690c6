# One flipped bit kept a node on a tight disk down

State: fixed

A model tester of the log's repair flipped one bit in the last segment of one node of five. Its log had 143 MiB, and its disk had 160 MiB free and accepted puts. Every start
exited and asked for 170 MiB, although four peers served every shard. `c2d327b` repaired the node in 1 s. No data was lost.

**Cause.** Since [the fix for tight disks](set-aside-no-room.md), `raftlog.Open` refused unless a copy of the intact entries fitted beside a quarter of the disk's reserve.
It decided before the node could learn that its peers had every entry.

**Fix.** Nothing is copied, and the check of the space is gone. A replica reads its entries in the segments that are set aside, and its log in the new generation continues after them.
Each start joins the two again by index and term, which identify all earlier entries, so no file or field is new. A segment goes under the same conditions as before, and only once
checkpoints cover the entries that are read from it. The others go at once, and so does its damaged end, because on a full disk a checkpoint may need that space.

The live log now depends on the old segments. If one is missing at a later start, that is a new loss: the live generation is set aside too, instead of being discarded for its gap.
The same happens if a segment that returns would put old entries after live ones, because the index requires the order of the files.

**Rejected.** Naming the last valid batch in the `.start` file changes the format, and still copies the entries after the damage.
Copying where there is room, and indexing elsewhere, would leave the rarer path almost untested.

The first version requested that checkpoint at once. On the tester's disk it did not fit, and its attempts made the node refuse puts. It now waits until it fits above the reserve,
the entries are older than the history, or the node needs their space.

**A weakened check, undone.** Seeds 11506, 15086 and 19202 had failed on the refusal. `d7e5145` made it wrap `ENOSPC`, which the simulation accepts. That error is gone, so a start may again
fail only if a file operation does. With 128 and 0 bytes free, the first and third seeds still cannot create a segment or `data-loss` until the space returns. A start with an intact log needs a new segment too.

**Tests.** `TestCorruptLogIsRepairedWithoutSpaceForACopy` failed before. So did `TestNodeWithACorruptLogStartsOnAFullDisk`, which has the schedules of the three seeds with 32 KiB free.
`TestSegmentsThatAreDamagedAndPutBackLoseNoEntry` removes, corrupts and returns segments of every generation, with crashes in the starts.
Two tests that required the refusal now require a start that loses nothing, and the one for `accept-data-loss` checks the kept entries instead of the cut.
One of the two now needs `recover`: three nodes that start with damaged logs record their losses, as they always did with room for the copy. The refusal had spared them that.
On five processes, the tester's node is repaired in 1 s.

**Cost.** The removal of the old segments, and so erasure, also waits for one checkpoint of each replica, and truncates its log. Until then, damage to those segments is damage to the log.
`tidemark debug log` does not list their entries. No time was measured.

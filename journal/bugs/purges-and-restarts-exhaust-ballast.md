# After many purges, restarts on a full disk still exhaust the ballast

State: open

**Found by:** a model tester of the disks and feeds. 0.11.0 has it too: the fix of [restarts-exhaust-ballast](restarts-exhaust-ballast.md) is incomplete.

**How it showed:** Another program filled the volume of one of three nodes of 256 MiB, and a client sent 25,000 purges of short prefixes. The full node was then killed
and started every 0.8 s. In three runs, start 21, 12 and 11 failed with "open log: the batch does not fit". Without the purges, all 90 starts succeeded.
No acknowledged write is lost: once space is freed, the node starts and `verify` reports `CONSISTENT`.

**Cause,** from the code and the files' sizes, without a trace:

1. The healthy majority refuses no purge, so the full follower logs them until `IsExhausted`, at 384 KiB of usable space. A flush must leave 256 KiB (`CheckTableWrite`).
   The last entries thus cannot be flushed, and keep their segment and all later ones.
2. Each start sets `startBytes` to half of the remaining ballast (`RefillBallasts`). The node is then no longer exhausted, and logs more entries that it cannot flush.
3. Range tombstones go to the manifest, for which `CheckTableWrite` keeps no space. With large purges it grew to 9 MB.

`TestRestartsOnAFullDiskUseNoSpaceForGood` misses it, because its purges are refused before they leave much to flush.

**Fix:** None was attempted. The tester suggests skipping appends while the write buffers and pending tombstones would not fit above the part kept for a start,
and deriving that part from the reservation instead of the remaining ballast.

**Test:** `TestFullFollowerRestartsAfterManyPurges` in `internal/store` is an expected failure. Each of its starts keeps only 1 KiB, so it needs about 340 restarts.

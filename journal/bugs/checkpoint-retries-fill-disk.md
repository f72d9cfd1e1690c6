# The retries of a checkpoint spend the space for a node's next start

State: fixed

**Found by:** a model tester of [the log budget](full-leader-cannot-restart.md).

**How it showed:** A follower had 256 KiB free and a checkpoint due, and purges continued. Its log grew by 8 KiB/s until no byte was free, and its next start
failed. `b80e273` filled the disk too, but started again in that scenario. No data was lost.

**Cause:** A checkpoint that finds the disk full is repeated every 500 ms. Each attempt synced the node's current floor, which every cutoff raises, in a block of its own.

The floor had a second way past the budget. A node without budget does not sync it, but still appended a record for each reservation, up to five a second.
They used up the space for elections, and the next vote wrote them all.

**Fix:** A retry syncs nothing: a checkpoint needs the floor that came with its entries, and the first attempt made that durable. A new checkpoint needs new entries,
which the budget bounds. A floor record replaces the previous one if that still ends the unwritten batch. The format is unchanged.

**Test:** `TestCheckpointRetriesLeaveTheSpaceForAStart` and `TestFloorRecordsLeaveTheSpaceForAFailover` in `internal/store` failed without the fix.
On five processes, the tester's script left 168 of 256 KiB after 604 purges, and the node started again (one run).

**Cost:** None is known.

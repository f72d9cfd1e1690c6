# A latest scan of several shards fails while a majority's disks take no log entries

State: fixed

**Found by:** a model tester of the writes.

**How it showed:** With 2 MB free on three followers, a latest scan of two shards timed out, although its two rows were in the first shard.
Gets and scans of one shard worked. No answer was wrong.

A model tester of the tools found that `delete-range --dry-run` timed out on such disks, because its size check waits for the same kind of entry.

**Cause:** Each shard of the scan must commit an entry at or above the scan's timestamp, and a replica below a sixteenth of the reserve refused
every entry. `c2d327b` needed that of the shards that a page reads. [The fence](known-scan-order.md) needs it of all. The entry was also stamped by the
clock, so its shard overtook the others, and the next scan needed entries again.

**Fix:** Replicas log such entries within their [log budget](full-leader-cannot-restart.md). An entry that only a read needs has exactly the read's
timestamp, on any disk. The shards of a scan then agree on one timestamp, and further scans log nothing until one of them moves. The fence is unchanged.

**Second fix:** Reads at ever higher timestamps spent that budget after about 1,000 entries, because the oldest segment was pinned by rows whose flush did not fit.
That flush now has a [reservation](../disk-allocator.md), so the log is truncated, and has no budget.

**Test:** `TestFullShardServesAnyNumberOfReadsAboveItsLastEntry` in `internal/store`, and `TestRepeatedScansOfIdleShardsLogNoEntries` in `internal/coordinator`.

**Cost:** The timestamp of a latest scan of idle shards is that of their last entry, as it already was for one shard.

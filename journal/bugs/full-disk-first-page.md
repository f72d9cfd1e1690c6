# A latest scan of several shards fails while a majority's disks take no log entries

State: partly fixed

**Found by:** a model tester of the writes.

**How it showed:** With 2 MB free on three followers, a latest scan of two shards timed out, although its two rows were in the first shard.
Gets and scans of one shard worked. No answer was wrong.

A model tester of the tools found that `delete-range --dry-run` timed out on such disks, because its size check waits for the same kind of entry.

**Cause:** Each shard of the scan must commit an entry at or above the scan's timestamp, and a replica below a sixteenth of the reserve refused
every entry. `c2d327b` needed that of the shards that a page reads. [The fence](known-scan-order.md) needs it of all. The entry was also stamped by the
clock, so its shard overtook the others, and the next scan needed entries again.

**Fix:** Replicas log such entries within their [log budget](full-leader-cannot-restart.md). An entry that only a read needs has exactly the read's
timestamp, on any disk. The shards of a scan then agree on one timestamp, and further scans log nothing until one of them moves. The fence is unchanged.

**What is left:** Reads at ever higher timestamps spend the budget: scans that include a shard which still takes writes, reads at the current time, and the cutoffs
of purges and dry runs. Each takes a block of 4 KiB, so the largest budget, 4 MiB, lasts for about 1,000. Such reads then fail at once with `DISK_FULL`, and cutoffs with
`CUTOFF_TIMEOUT`. Latest gets, scans of one shard and reads up to the last entry continue.

A served read must not change after a crash, so a quorum has to store its timestamp. These ways to do that in constant space were worked through, and none was built:

| Design | Obstacle |
|---|---|
| Truncate the log | Segments retire in order, and the oldest is pinned by rows whose flush does not fit. |
| Stamp far ahead | Every scan moves the healthy shards ahead too, and the next one adds the lead again. |
| A timestamp that is overwritten in place | The witness would not notice that file's return to an old copy, and followers could not serve by it. It needs a new format and protocol. |

**Test:** `TestShardWithThreeFullDisksServesAReadAboveItsLastEntry` in `internal/store`, and `TestRepeatedScansOfIdleShardsLogNoEntries` in `internal/coordinator`.
The reproductions of the scan and the dry run pass on real processes. `TestFullShardServesAnyNumberOfReadsAboveItsLastEntry` has the remainder as an expected failure.

**Cost:** The timestamp of a latest scan of idle shards is that of their last entry, as it already was for one shard.

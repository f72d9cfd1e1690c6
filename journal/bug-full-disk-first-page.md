# A latest scan of several shards fails while a majority's disks take no log entries

State: open

**Found by:** a model tester of the writes.

**How it showed:** With 2 MB free on three followers, a latest scan of two shards timed out, although its two rows were in the first shard.
Gets and scans of one shard worked. No answer was wrong.

**Cause:** Each shard of the scan must commit an entry at or above the scan's timestamp, and a replica below a sixteenth of the reserve refuses
every entry. `c2d327b` needed that of the shards that a page reads. [The fence](bug-known-scan-order.md) needs it of all. A new leader of such a
shard cannot commit its first entry either, so it answers no latest read.

A model tester of the tools found that `delete-range --dry-run` times out on such disks. By reading, its size check waits for the same kind of
entry, and `--allow-large` skips it. The real purge also timed out there instead of failing with `DISK_FULL`, for a cause that was not found.

**What is left:** No fix was built, for lack of time. Followers could accept entries without commands, but they first need the entries that they
refused, and reads could then use up the space that the node needs to start. Skipping the fence would bring back a wrong answer.

**Test:** `TestShardWithThreeFullDisksServesAReadAboveItsLastEntry` in `internal/store`.

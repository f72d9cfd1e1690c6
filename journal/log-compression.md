# Compressing the log: a design, not built

At the user's rate the log writes about 310 GB per node and day: 184 bytes per row, against 89 in a table. A leader compresses only entries of 1 KiB and more, and
most entries have one to three rows. Everything below is by reading and calculation.

| Option | Gains | Costs |
|---|---|---|
| Compress each log batch | An estimated 110 GB a day, at any shard size | All five replicas compress: about 1% of a node's CPU at 1 GB/s. An entry is found by its offset in the file, so a follower's catch-up would decode a batch of about 30 KB for each entry of 400 bytes, unless decoded batches are cached. A segment's length is no longer known when a record is appended. It needs a format. |
| Let the leader compress smaller entries | Also fewer bytes to peers; no format | Little to find in two rows. Each replica decodes. |
| Larger entries | With a primary per cell, 8 shards per node and batches of 9 ms, the mean entry has about 4.4 rows, or 800 bytes, and hot shards pass 1 KiB | None beyond larger shards |

The third changes what the first could gain, so measure the log's bytes per row again once larger shards are the default, and try a lower threshold before a new format.

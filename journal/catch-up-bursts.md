# A returning node stalled the cluster

`leader-kill` met its 300 ms limit when the leader died (129 to 207 ms), and missed it when the node
returned (283 to 614 ms). The first guess was that leaderships moved back to a node that was still
applying its log. They did not: the stall came while the node led nothing, and it delayed reads as much
as writes.

Profiles of the three seconds after a restart, at 120,000 rows/s on 12 shards, showed the cause. Every
leader sent its whole Raft window, 8 MiB per shard, in one cycle. Each leader's loop spent 0.3 s growing its
send queue, and the returning node's 1.2 s growing its log batch, nearly all of it touching new memory.
That node's first seven cycles took 0.6 s, and its peers declared it down twice.

The window is now 2 MiB per shard in appends of 256 KiB, and at most 4 MiB is read for one apply. In one
run of each, the write p99 in the worst second after the restart fell from 660 ms to 108 ms. The three sizes
were not measured separately. The window limits one shard to about 100 MB/s at a 20 ms round trip.

## Many shards at once

That window is per shard. On 24 two-core machines at 40,000 rows/s, a zone that returned after 30 s made
writes wait up to 3.1 s, again on shards that did not need it. Each leader node had about 110 lagging
shards, and the worst read 150,000 entries from its log files, one system call each, on the loop. Its
failure detector's timer was late by 1.5 s in total.

The leaders of a node now spend at most a quarter of the loop's time on such reads, 128 entries at a time.
Raft has no asynchronous read, but it accepts an empty result, and the host resumes it with a synthetic
heartbeat response. A limit in entries per second was rejected, because one entry costs from 1 µs in the
page cache to a disk seek. The same fault then gave a longest write of 0.44 s.

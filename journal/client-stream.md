# From the socket to the engine

## Problem

In `messaging`, a page of 12 KB was copied three times on the node and three times in the client, and a request passed
through four goroutines on the node besides the loop. With `perf`, gRPC's reader and writer and the stream's two
goroutines were 17% of a node's CPU.

## Method

Five nodes and the generator on 16 cores of a virtual machine that was shared with other work, data in memory files,
200,000 rows/s, 10 to 14 s of warm-up. CPU per row varied by 10% between equal runs, so a change is judged by its share
of the profile, in alternating runs.

## Each change alone

| Change | Share before | Share after |
|---|---|---|
| Pages are sent by reference, and a read task wakes the sender once (sender and gRPC writer; two runs each) | 11.9%, 11.9% | 11.6%, 12.2% |
| Whoever produces a response encodes it (the same, plus the read tasks and the loop's part; one run each) | 18.0% | 16.5% |
| A 64 KiB write buffer in gRPC, to keep it in the cache (writer) | 7.3% | 8.0%, 9.0%; not kept |
| One allocation per request, and a sorted list in place of a map of unapplied IDs (receiver and the loop's part, in `ingest`) | 9.4%, 8.9% | 6.3%, 6.2% |
| The stream without HTTP/2 (gRPC's and the stream's goroutines; three runs each) | 17.0 to 18.1% | 13.3 to 13.8% |

The first guess was that copies cost by their number. Removing one gained nothing: the next copy took over its cache
misses. What costs is the first touch of a cache line on another core, about a microsecond for the five objects of one
response. So responses are now encoded where they are still cached, and requests are one object.

## gRPC against a framed connection

gRPC copies every byte into its write buffer, and its reader and writer are goroutines of their own on both sides. The
alternative sends the same protobuf messages after a 4-byte length, with `writev`.

| | gRPC stream | Framed |
|---|---|---|
| Node CPU per row at 200,000 rows/s, µs | 36.6, 40.2, 40.9 | 37.8, 38.0, 39.9 |
| Generator, cores | 3.22, 3.68, 3.62 | 2.75, 3.14, 3.08 |
| Read p50, ms | 15.0, 5.8, 6.4 | 6.0, 4.6, 4.8 |
| Read p50 at 150,000 rows/s, ms (two more pairs were spoiled by the host) | 5.3, 5.2 | 4.9, 4.2 |
| One caller's put, p50 of seven runs, ms | 1.29 (0.80 to 1.43) | 0.82 (0.61 to 1.33) |

The estimate beforehand was 7 to 10% of a node's CPU; it is 4% by the profile, and within the noise end to end. Latency
decided: with two or three processors, each hand-off waits behind other work. The Go client uses the framed connection.
The cost is a second transport of about 250 lines. The gRPC stream remains for other languages, and behind
`Options.UsesGRPCStream` for proxies.

The framed connection first lost with 256 blocking callers, because gRPC's writer yields once before a small write and so
collects larger batches. The client's sender now yields too, if other calls are pending. Thousands of calls per second,
the median of four alternating runs, whose ranges overlap:

| | gRPC stream | Framed | The client yields | The node yields too (not kept) |
|---|---|---|---|---|
| Get | 151 | 148 | 182 | 194 |
| Put, 200 B | 80 | 72 | 96 | 83 |

With TLS, each 16 KiB record was a system call. Collecting a message's records took a 50-row read from 90, 89 and 74 µs
of node CPU to 74, 72 and 64 µs (256 callers, alternating); long scans did not change beyond the noise.

## Large requests

gRPC buffers a whole message before the node can refuse it, and has no hook between a message's length and its body.
Cancelling calls would give a misleading status, and blocking one connection can block the rest of a message that was
already admitted. So connections meter their unread bytes and share a few slots, and each receives two unary writes at a
time. With `--memory 512MiB` per node and 8 s of 16 MiB writes, one run each:

| Callers | Highest resident memory, before | After | Writes acknowledged, before | After |
|---|---|---|---|---|
| 64 unary, one connection | 1,495 MiB | 495 MiB | 7 | 54 |
| 64 unary, a connection each | 1,067 MiB | 628 MiB | 10 | 62 |
| 32 Go clients, gRPC stream | 776 MiB | 579 MiB | 66 | 90 |

Each gRPC connection may still buffer 3 MiB without a slot, which explains the second row. [A later round](memory-limit.md) bounded that too.

## Writes that waited 30 s

Under overload a few thousand writes reached their deadline while the rest took under a second. The first guess was that
each retry waited for the connection's whole backlog again. That was true, and retries now go first, but the stragglers
remained. A trace of their attempts showed the cause. After a leadership transfer the client was told the successor,
which refused once because it had not won yet. The route never changed again, so the waiting calls were released at the
probe rate of 400 per second, each to a follower first, and none succeeded to release the others. A call that was held
back now returns to a responsive leader: 2,000 refused calls take 0.08 s instead of 5.2 s.

Request IDs are now issued when a write is first sent. A queued write had kept every shard from evicting results.

## Is the client the limit of `ingest`?

Nodes that acknowledge each write after a fixed delay, without storing it, were offered 1,000,000 rows/s. At 5 ms the old
client reached 998,000 in its best run, on 6.7 cores, so the generator has no serial limit below the target. At 50 ms it
reached 399,000, because its window of 4,096 calls per node was full. With a window that grows to 16,384, it reached
594,000 in a 9 s run. Four more pairs at 5 ms, while the host withheld 13 to 49 s of CPU per run, gave 450,000 to
773,000 for the old client and 781,000 to 838,000 for the new; in the first pair the new one had lost, with 922,000.

## Old against new through the interfaces

Two alternating rounds, before the client's sender yielded. Calls per second, with node CPU per call in µs:

| Operation | Before these changes | After, with the page cache too |
|---|---|---|
| Newest 50 rows, Go client | 34,900 (103), 53,000 (59) | 48,600 (48), 61,900 (51) |
| Newest 50 rows, unary | 21,300 (161), 23,200 (152) | 27,100 (107), 33,900 (115) |
| Put, Go client | 67,200 (53), 105,400 (32) | 50,200 (64), 94,100 (52) |
| Put, unary | 30,500 (125), 28,600 (138) | 34,200 (106), 36,900 (174) |
| Batch on 2 shards, Go client | 11,100 (411), 14,800 (312) | 16,500 (234), 20,100 (276) |
| Put of 1 MiB, Go client | 31 (106,000), 85 (46,000) | 95 (66,000), 125 (62,000) |

The loss for puts led to the yield above. A 1 MiB put remains expensive: in its profile, 36% was the first touch of new
heap pages, and the nodes allocated about 20 bytes per byte written.

## The home of a cross-shard write

The home was the shard of the lowest key, so half of the cross-shard messages were prepared on a participant, where
they block reads of their channel. The client now names the key of the largest value. With every message crossing
shards at 50,000 rows/s, the read p99 was 22.0 and 23.0 ms before, and 16.5 ms after; a second run after was spoiled by
the host. Reusing the decoded commands of two-phase commit took decoding from 13.5% to 9.2% of that workload's CPU.
Skipping the clipping of a part that already fits gained nothing.

# Reads without workers, and large pages without a copy

## Problem

With 8 shards per node the profile of `fleet-rate` is flat: no function of Tidemark has 1%, apart from its prefetches. Two costs still had a single cause.

- **Nearly every tick woke a read worker.** A page whose block was not in the block cache left the loop, although the kernel had it. The worker then also sent all of that tick's
  responses, from a cold core. Workers had 12% of the CPU time, and the Go scheduler another 5%.
- **A page above 64 KiB was cloned for its response.** With `--value-size 8192`, pages were two thirds of the 199 KB that a row allocated.

## Design

`ReadCached` now also reads up to 64 KiB of a table that is open, if `cachestat` shows that the kernel has all of those pages. `RWF_NOWAIT` alone is not enough: on a miss it starts
the request, which can wait for a stalled disk's queue. That remains possible if a page is evicted between the two calls. The loop only tries the mutex of the open files, and holds it during the read,
so it never opens a file, waits for one that is being opened, or closes the last handle of a deleted one. Before Linux 6.5 the call fails, and the read goes to a worker as before.

A page's builder grows through the shared buffer pool, by the size that its first rows predict. The response takes that buffer, and returns it once it is sent.
A buffer that is over half unused is copied, because the response budget charges only the length.

## What each change gains

Two clusters ran at once on a quiet 32-core EPYC virtual machine: commit `1f02bbab`, and the same without these two changes. Each line has six runs with new seeds.

| Load | Without, rows/s per core | With | Ratio of each run |
|---|---|---|---|
| `fleet-rate --nodes 9`, 12 s | 11,560 to 14,706 | 12,106 to 15,771 | 1.05, 1.07, 1.07, 1.07, 1.01, 1.07 |
| `saturated --shapes random-keys --concurrency 256 --node-memory-mib 2048 -- --value-size 8192 --incompressible`, 6 s | 2,036 to 2,896 | 1,909 to 3,362 | **0.94**, 1.18, 1.08, 1.23, 1.20, 1.16 |

In the first, the p99s did not change, and a primary's loop went from 37-43% busy to 48-53%. The second was limited by the one disk that both clusters shared, so its latencies say nothing.
A row there allocates 59 KB. The first gain needs blocks in the kernel's cache: a read that waits for the disk still wakes a worker.

## Wrong guesses

- **Handing the buffer to the response was enough.** The builder kept its largest buffer, which was then always over half unused, so every page was still copied.
- **Only growth above 64 KiB matters.** A builder that has given its buffer away starts from nothing, and `append` then allocated half of all bytes.

## Not built

| Option | Evidence |
|---|---|
| Read with `MSG_PEEK`, so that the kernel sends no pure acknowledgement | They take 1.6% on loopback and 2.5% on machines. It needs a second call, and unread bytes turn a close into a reset |
| A longer sleep for the runtime's monitor thread | 1.0 to 1.4%, and 3.8% on machines with slow syncs. Only a privileged process can set one thread's timer slack |
| Pooled requests | Their allocations take 1.5% |
| A table of the last write by key prefix, so that an unchanged page needs no search | At most 1.5%, or 3.5% with seven reads per write. Every way of writing a row would have to update it |
| Pages that refer to large values | Copying them takes 11% with `--value-size 8192`. Every consumer of a page expects one array |
| Huge pages below 1 GiB of `--memory` | It would change only the operating points with small nodes |
| Anything for TLS | It takes 9%, all within `crypto/tls`, and mostly as cache misses |

## Where a call's time goes now

One profile of `fleet-rate --nodes 9` with primaries, at 52 µs per call. The roofline is 21.

| Part | Share |
|---|---|
| System calls for clients | 16% |
| Scans: cached pages; others | 8%; 8% |
| Decoding, admission, routing and encoding | 11% |
| Applies, on five replicas | 9% |
| Peers: system calls; messages and Raft | 6%; 10% |
| Sleeps and wake-ups | 10% |
| Flushes | 7% |
| Log writes | 5% |
| Garbage collection | 2% |

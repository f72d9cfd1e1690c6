# Budgets that add up on small nodes

## Problem

Once the live heap reaches the Go memory limit, garbage collection runs without a pause and takes half of the CPU. Requests then queue,
which adds to the heap. Three cases reached that state. All figures are from a shared machine with a load average of 50 to 85.

## The checkpoint scenario

Its 64 MiB nodes stalled while their replicas were scanned. The guess was that new memory users had outgrown the budgets. Heap profiles
showed the harness instead: it kept unsynced writes in the node's heap, 21 to 55 MB of a compaction's output. They now go to a memory
file, and a kill loses them as before. The peak heap fell from 87 to 42 MiB, against a goal of 39. Five runs passed afterwards, but so did
my one run before, so the evidence is the profile.

## The aged cluster on 128 MiB

`measure aged --node-memory-mib 128 -- --rate 15000`, on seven shared cores, all runs on one data directory:

| Change | Rows/s in each run |
|---|---|
| None | 2,613 |
| One budget for all send queues, in pooled chunks | 1,467; 3,142 |
| That, without a Go memory limit (185 MiB resident) | 15,004 |
| The queue budget, a reserve of 56 MiB, and no windows in closed compaction cursors (121 MiB resident) | 15,036; 15,215; 5,304; 15,205 |
| The same, with 60,000 rows/s offered | 22,188, steady for 20 s |

An earlier profile had a 32 MB send buffer, so I fixed the queues first. That gained nothing here: the buffer was a result of the
collapse. The run without a limit showed the cause. A limit of 104 MiB leaves only 83 for heap objects, and a healthy node had 70 live.
The budgets were shares of all memory, although the executable and the runtime do not shrink with it. With the reserve, 44 to 51 MB are
live. Read windows fell from about 10 MB to under 5; I did not measure their throughput apart from the reserve.

The run with 5,304 rows/s had no profile, and two other clusters of mine ran beside it. The next run had 23 MB of deduplication results,
from the clients of all earlier runs, and 9 MB of encoded checkpoint metadata, which no budget counts. Results cannot be evicted, so enough
of them can still cause a collapse. Raising the Go limit with the live heap might prevent it, but would pass `--memory`. I did not try that.

## Scans that nobody reads

`BenchmarkUnreadScans` opens 100 streams to each 256 MiB node, with 50 scans each. The response budget covered only a node's own clients.
The pages of forwarded scans waited for the leader's loop, and its workers built them faster than the loop sent them.

| Interface, rows per page | Peak MiB before | After |
|---|---|---|
| gRPC stream, 200 | 2,405 | 246 |
| gRPC stream, 1,000 | 3,177 | 215 |
| Framed stream, 200 | 5,017 | 236 |
| Framed stream, 1,000 | 2,279 | 203 |

A read now waits for memory before it runs. A refusal would make its client send it again, and a blocked worker would stop the simulation.
A response that finds the send queue full is still dropped, and its forwarder retries after a timeout.

## What is left

One cross-shard write of 838,860 tiny keys takes 339 to 388 MiB of 256, and 445 to 459 of 512. Each replica has 88 MB for the pending
record and about 40 for the prepared part, and a forwarding node has 86 more for the request. Keeping only the pending record encoded
would not help its leader, which decodes it to commit. The prepared parts and the commit would have to use the encoded form too.

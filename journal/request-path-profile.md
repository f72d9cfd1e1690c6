# The profile after the rebuild of the request path

All runs used five local nodes on a machine with a load average of 40 to 90. Total CPU per call varied by 5% between simultaneous
runs, which hides each gain below, and many runs were overloaded. The figures are therefore shares of the nodes' CPU profiles.

At `fleet-rate --nodes 5`, system calls are 34 to 39%. The rest is flat: apply 11%, reads 9%, allocation 5%, maintenance and reports 3%.

## Cache misses in apply

A node has 375 replicas. The samples of `Machine.Apply` were on the first loads of the entry, the client's deduplication record and
the write buffer's tail. Each mutex operation waits for the loads before it, so the misses did not overlap. With prefetching, its share
fell from 11.6, 10.6 and 11.3% to 8.5, 9.1 and 10.1%.

## Voter requests

Each cutoff allocated a request per voter, which batching then discarded. With a range delete per four rows, allocating only the shared
request reduced `quorumPoll.start` from 1.5 and 1.6% to 0.6 and 1.1%, and its allocated bytes by 39%.

## Prepared writes

A read searched the mutations of every prepared write of its shard. Their number grows with latency, so overload amplified itself.
Comparing 16-byte key prefixes first changed the share of `FindBlockingWrite`, including the prefixes' maintenance:

| `peak`, requested rows/s | Before | After |
|---|---|---|
| 150,000 for 12 s | 1.8, 1.8% | 0.5, 0.9% |
| 180,000 for 115 s; both overloaded | 16.1% | 2.1% |

Total CPU per call was 29.9 and 30.5 µs before and 32.7 and 31.7 after in the first row, and 55.1 and 45.7 in the second.
A shard whose keys share 16 bytes gains nothing.

## Heap growth

Fresh memory costs about 5 ms per MiB in this virtual machine, and a node that allocates 6 MB/s needs minutes to reach its heap goal.
`PopulateAhead` was 8.2, 2.7 and 4.6% after 20, 100 and 185 s. A heap above its earlier peak is now collected every 10 s.
In one pair of simultaneous runs, `PopulateAhead` fell from 10.2 to 6.1% and collection rose from 0.4 to 1.3%. CPU per call was 110.3
before and 106.9 µs after, resident memory 640 and 507 MB, and read p99 30 and 32 ms. Where page faults are cheap, this costs
about 1% of the CPU and saves only memory. Live data still needs fresh memory.

## Failed

Deferring followers' applies and lazy appends for 1 s instead of 200 ms showed no gain: 115 against 110 µs per call, in one run.

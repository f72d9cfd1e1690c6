# Rejected: a linearizable read in one round trip

## Problem

A latest read takes four hops: to the leader, to its two neighbors, and back twice. On 120 shared machines that was 13 / 58 ms (p50 / p99), where an echo took
3.3 / 21, and a page with the fastest three of five bare answers 3.4 / 10.4.

## The design

The client asks one replica for the page, and at the same time two other voters for a report of their term, generation and rejoins. It accepts the page once a quorum
agrees on the last two, and each member passes one of two tests:

- The page is a ready leader's, and the member's term is not higher.
- The member has logged no entry above the page's index that may change the span. This test also admits a follower's page, so a read can pass a paused leader.

[The model](../experiments/quorum-reads) finds no violation in 34 million states, and catches 19 broken variants. It omits restarts and liveness. Follower pages
would also need prompt commit notices, and the fence of a suspension on a quorum.

## Results

Latencies are p50 / p99 in ms. The first rows are from five nodes on loopback, and the others from 21 four-core servers, with two or three runs of each variant.

| | Leader confirms | Client confirms, with follower pages | That, only as a hedge |
|---|---|---|---|
| Read on loopback | 3.4 / 5.8 | 2.0 / 4.5 | 3.5 / 6.4 |
| Each node stopped for 30 ms, 3% of the time | 3.5 / 27.5 | 2.0 / 7.0 | 3.5 / 10.7 |
| Server CPU on loopback | 1 | 1.11 to 1.13 | 1.05 |
| Read on machines | 9-10 / 34-38 | 7 / 21-35 | 12 / 36-41 |
| Write on machines | 16-18 / 48-52 | 20-21 / 47-84 | 20 / 63-68 |
| Rows/s per core on machines | 1 | 0.74 to 0.79 | 0.76 to 0.78 |

## Why it was rejected

- **It costs a third more CPU.** A node shares one confirmation among all reads of a tick. A client cannot, so each read takes six packets instead of two.
- **As a hedge it gained nothing** on machines. Those hedges had no budget, and took 14 to 31% of the reads, which is a part of the cost in both columns.
- **It weakens revocation.** Rows leave a replica before their confirmation, so a revoked user with a modified client could read from a partitioned one.

Loopback was the wrong guide: it showed a third of the cost, and stalls that a hedge can hide. The simulator also flattered the design, because its packets cost no time.

## Other rejected options

| Option | Reason |
|---|---|
| Leases of any kind | Excluding a silent holder needs a clock. |
| Closed timestamps | They serve the past, as reads at a timestamp do. |
| Followers acknowledge a write to the client | It would save 3 ms in the simulator. The answer depends on the apply, and the model shows that the first test above then misses a write. |
| CURP, EPaxos | An answer needs a final timestamp, and a purge commutes with no write of its span. Reasoned only. |
| Two concurrent leaders | It would replace the log. Reasoned only. |
| Ticks of 0.5 ms | Simulated: the median read falls from 15.6 to 12.9 ms, and the p99 from 57 to 56, for 23% more packets. |

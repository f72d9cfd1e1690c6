# The fastest two followers

## Problem

On 120 shared machines a commit and a read's confirmation waited for two fixed neighbors. With bare messages, that pattern took 11.2 / 56 ms
(p50 / p99), and the fastest two of four took 8.1 / 43.

The [former hedge](prompt-followers.md#merged-appends) acted 10 to 20 ms after its limit, for one shard, towards all four followers, and without a budget. Four concurrent reads
of one shard always went to all four, which would be most rounds of a node that leads a cell of large shards.

**The question for separate machines:** which choice of followers shortens that wait, and what does it cost? Loopback has no slow machine, and no real round trip.

## Decision

Lateness belongs to a machine, so the leaders of a node share it. `replica/hedge.go` has the mechanism, for confirmations and appends separately.

- A prompt follower is **late** once a request has waited for the hedge delay. Every waiting leader then asks its next preferred follower, and so does every new request until the peer answers.
  A stall therefore costs one delay, however long it lasts.
- The delay is at least 1.5 times the mean latency plus 2 ms, because an earlier hedge would rarely win. Each hedge raises it by 10%, and each round or batch lowers it by 0.5%.
  That is both an estimate of the 95th percentile and the budget: no history, and no separate bucket of tokens. Only its cap of 200 ms can exceed the budget.
- A neighbor whose mean latency is above the same limit keeps a stand-in, now also for confirmations. It is still asked, so its recovery shows.

## Options

21 four-core servers carried 82,250 rows/s, with 8 shards per node and one leader per cell. Two separate runs differ by more than these policies do, so
[they alternated each second](../experiments/follower-policies) in one run, for 12 s of samples each. An echo took 3.8 / 28 ms. Reads and writes are the median generator's p50 / p99 in ms.
The p99s of policies that should be equal differ by up to 20 ms for requests, and 6 ms for confirmations; in a later run, by three times. They are weak evidence.
The former hedge itself was not among the policies, and a separate comparison with it failed through a fault of its script.

| Policy | Server cores | Confirmation | Commit | Read | Write |
|---|---|---|---|---|---|
| Two fixed followers, and a hedge only after 100 ms | 5.71 | 8.2 / 46 | 12.7 / 68 | 18.1 / 91 | 28.6 / 112 |
| **Hedges, and a stand-in for a slow neighbor** | 6.09 | 8.2 / 33 | 11.1 / 41 | 17.7 / 69 | 26.3 / 81 |
| Hedges alone | 6.03 | 8.2 / 37 | 11.6 / 46 | 17.7 / 77 | 27.1 / 86 |
| A budget of 20%, from 1 ms above the mean | 6.17 | 8.1 / 37 | 10.7 / 41 | 17.8 / 84 | 26.0 / 95 |
| A third prompt follower for reads | 6.51 | 8.0 / 29 | 11.5 / 43 | 16.8 / 66 | 26.8 / 84 |
| For reads and writes | 6.68 | 8.0 / 32 | 10.6 / 39 | 17.0 / 73 | 25.4 / 87 |
| All four | 6.92 | 8.0 / 32 | 9.7 / 40 | 17.3 / 75 | 24.9 / 88 |
| The two with the lowest mean, all four in 1 of 16 periods, and a hedge only after 100 ms | 6.49 | 7.9 / 38 | 10.6 / 52 | 16.8 / 92 | 25.5 / 107 |

The hedges reach the p99 of asking all four, at a third of its cost. In this run, 12% of the batches were hedged, because cycles with acknowledgements counted towards the budget. After that fix, it was 3%.
The pair with the lowest mean is dear because it differs between shards, and it does nothing against a sudden stall.

| The chosen policy, with | Server cores | Read | Write |
|---|---|---|---|
| Ticks of 4 ms, batches of 12 ms | 6.09 | 17.7 / 69 | 26.3 / 81 |
| Batches of 8 ms | 6.14 | 17.9 / 69 | 24.0 / 81 |
| Batches of 4 ms | 6.49 | 18.5 / 77 | 22.7 / 88 |
| Ticks of 2 ms, batches of 4 ms | 6.89 | 16.5 / 65 | 20.9 / 76 |
| Eight cycles for replies in each tick, instead of two | 6.39 | 15.7 / 89 | 24.3 / 101 |

## The targets are missed

As multiples of the echo, a read took 4.7 / 2.5 against a target of 3 / 1.7, and a write 6.9 / 2.9 against 4.9 / 2.3. A later run, with ticks of 3 ms and batches of 9 ms, had an echo of 1.9 / 20,
reads of 8.9 / 61 and writes of 14.7 / 75 over all its policies: 4.7 / 3.0 and 7.7 / 3.7.

**The followers are no longer what a request waits for.** With all four asked, the median confirmation still took 8.0 ms, twice an echo, and its p99 was that of the hedges. What all four exchanges share is the leader's machine.
It waits for its own ticks, and probably for its own network queue, which carries the pages of a whole cell through a software tunnel; that queue was not measured.
The client's leg adds 9.5 ms to the median, with half a tick. Two round trips and no wait at all would be twice the echo, so the read target leaves one echo for both ticks and queues.

## Interactions

No answer depends on which followers are asked: quorums are counted as before. The mechanism therefore has no model of its own.

| With | Test or reason |
|---|---|
| A paused or silent neighbor | `TestHedgeAsksOneFollowerUntilTheLateNeighborAnswers`, `TestOneLazyFollowerStandsInForASlowNeighbor`, `TestFailedNodesDelayNoWriteForLong` |
| Overload | `TestHedgesStayWithinTheirBudget`. The repetition of a lost round now also waits for two hedge delays. |
| Splits, merges, moves | The choice counts the quorums of the present configuration, both in a joint one. Without a responsive quorum, all followers are asked. `TestSeeds` |
| Full disks | A follower that reports one is not responsive for appends, as before. The full-disk tests of `store` |
| Old disks, recovery | An unverified follower is not responsive, and gets entries at once. |
| Purges and cutoffs | A cutoff's poll asks the stand-in at once, because it is not lazy. `lazy_voters_test.go` |
| Cross-shard writes | Their entries are hedged. Their floor poll is not: its fallback is the logged `Order`. |
| Erasure, holds, seals, loads, feeds, backups, roles | They only log entries and confirm reads. |
| Mixed releases | No message has changed. |

## Wrong guesses

- I expected all four to approach the bare pattern's median. It gained 0.2 ms for confirmations, and 1.4 ms for commits.
- Two more tests that compare a degraded p99 with the healthy one now permit 19 ms. Their degraded p99 was at most 16 ms in 12 seeds; in 0.13.0 it was 14 to 18.5, under limits of 19.8 and more.
- In the simulation the healthy p99 of a write fell from 17 to 9 ms, through the hedges and [fewer lazy syncs](cross-shard-cost.md#lazy-followers). A test that compared two degraded nodes with that figure then failed, although their p99 was unchanged.

# Admission by class, delay and tenant

## Problem

A node started 1,024 requests per cycle, whatever they cost afterwards. Its queues and budgets were first come, first served, and knew neither a request's tenant nor its deadline.
In a model-labelled study of 0.13.0, overload failed 24 to 88% of a light client's purges. One tenant's large values, counts or slow key delayed or failed all others.

## Design

`admission.Controller` decides for streams, unary calls, forwarded requests and the simulation. Each **class** has a window of running cost and a queue. A unit of cost is 1 KiB of a decoded request, four written rows or 64 scanned ones.

| Class, in the order of starting | Reserved | At most | Saturated when |
|---|---|---|---|
| Cutoffs | 256 | 4,096 | The loop is 90% busy, or a third busy while no core is idle |
| Purges, and changes of seals and policies | 24 | 24 beside small requests, doubling after 10 s of backlog; otherwise 768 | The same |
| Small requests | 128 | 65,536 | The same |
| Writes above 32 KiB, and chunks of loads | One | 2 MiB and one more write beside small requests; otherwise 16 MiB | The same |
| Scans above 200 rows, or without a limit | 4 | 4,096. Half of the cores run them beside small requests | The loop is 90% busy, or most of them wait for a worker |

| Rule | Reason |
|---|---|
| A saturated window is its throughput times the target. Any other doubles each 50 ms while requests wait | Little's law. Without saturation the delay is that of disks and links, and a limit would only idle cores |
| The target is 40 ms plus the base delay, which is twice the round trip and the sync | [Below](#wrong-guesses) |
| A request counts for 60 to 120 ms; longer in the other classes | Those of a stalled shard must not close the window |
| The queue is a tree of users, connections, and the first two elements of the key, with deficit round robin at each level | No list of tenants. The second element separates the tenants of keys such as `("messages", tenant)` |
| The longest flow is refused at the memory limit. After 1 s of backlog, so is a small request that has waited 250 ms | A light flow has a short queue of its own |
| A backlogged stream gets a credit: its running requests, plus its share of two windows | The excess waits in the client, where it costs the node nothing |
| A forwarded request takes a turn on its gateway, and counts on the node that serves it | A ticket on both could wait for itself. The cluster's own requests carry no timeout, and never wait |
| A prefix gets a third of a gateway's slots and bytes, and a shard half | One slow key leaves room even on its own shard |
| The timeout ends a wait in those queues, in the queue of a counter, and a gateway's retries | Each precedes the log. The steps of a cross-shard write are commands, which pass no admission |

The Go client uses the same queue for its backlog, its purges and its large calls. It hashes only calls that one message has left behind. In an [overload](limiter.md) it fails the longest flow first.
It sends calls for at most 8 MiB of responses beyond its last answer.

## Cost without overload

A request takes one comparison, two additions and one atomic addition: 15 ns, without an allocation. Every 64th reads the clock. In `perf` at 15,000 rows/s, the mechanism's functions had **0.15%** of the servers' samples. On 21 machines at 175,000 rows/s, they had **0.18%** of 61 s of Go's samples. The limit is 3%.
A queued request costs 220 ns more, if each is of another tenant. That made the earlier groups of 16 unnecessary.

## First results

The study's cases ran side by side on a quiet 32-core EPYC virtual machine, each with five nodes on one to four cores. "Before" is one run of `d285d656`, half an hour earlier on another such machine.
"After" is three runs of `d1f970cf`, which also has that day's other changes. Rows with * are of a version before the last change of the base delay. The capacity is the rate with 2,048 calls in flight.

| Case | Figure | Before | After | Limit |
|---|---|---|---|---|
| Twice the capacity | A light client's p99, ms | 4,717 | 214; 198; 214 | 500 |
| | Its failed purges, of about 120 | 46 | 0; 0; 0 | 0 |
| | Goodput, % of the capacity | 112 | 117; **76**; 91 | |
| | The overloader's own write p99, ms | 1,761 | **2,982; 4,293; 4,080** | |
| Five times | A light client's p99, ms | 5,858 | 575; 548; 1,126 | |
| | Its failed purges | 114 | 0; 0; **3** | 0 |
| | Goodput, % | 91 | 109; **89; 57** | 90 |
| | Seconds until the p99 is within ten times the normal one | 6 | 1; 2; **3** | 2 |
| 32 callers write 4 MB values | Others' write p99, in multiples of the normal one | 75 | 6.7; 3.6; 4.6 | 15 |
| | Large writes per second | 15 | 26; 45; 45 | |
| 1,000 counts | The next tenant's page p99, in multiples | 355 | 1.3; 3.9; 4.5 | 20 |
| One slow key through gRPC * | Others' failed calls | 51% | 0; 0; 0 | 0.1% |
| 60,000 purges on a shared client * | Its p99 over another client's | 141 | 1.0; 1.1; 1.1 | 3 |
| A hot page on a shared client | The same | 21, and 120 calls fail | **6.2; 7.5; 6.5**, and none fails | 3 |

The capacity itself varied by 1.7 times between those runs, and the absolute goodput at five times was 28,000, 34,000 and 23,000 rows/s against 23,000.
In one of them, a client with 2,000 rows/s, which is near an equal share, lost 2,803 calls.

On three busy cores, three alternating rounds compared that version with the parent of the first. At twice the capacity, the light client's p99 was 193 to 255 ms against 3.9 to 6.7 s, and none of its purges failed against 80 to 96.
At five times it was 1.1 to 2.3 s against 2.4 to 5.2 s, and 12, 0 and 5 failed against 37 to 89. The light client there shares a saturated core with the overloader.

## Separate machines

The questions were whether the fivefold burst meets a closed window, when round trips and stolen time make its latency as long as the target, and what happens beyond the capacity.
`fleet-burst` ran alternately on 21 four-core servers with 8 shards each, without flushes. **This was the first version, with the wrong signal of saturation and no base delay.** The final one was not run there.

| In order | Rows/s per core | The median generator's write p50 / p99, ms | The slowest one's p99 | Failed calls |
|---|---|---|---|---|
| New; old | 20,051; 20,781 | 51 / 140; 46 / 141 | **680**; 311 | 1; 0 |
| New; old | 20,907; 20,852 | 48 / 140; 47 / 106 | **1,647**; 163 | 0; 0 |
| New; old | 21,011; 21,498 | 45 / 111; 45 / 101 | 134; 254 | 0; 0 |
| Three times that load: new; old | 27,706; 29,019 | 2,146 / 6,029; 1,294 / 4,162 | 8,159; 13,369 | **188,882**; 97 |

The machines were 49% and 64% busy, and their threads still waited for cores half as long as they ran, or longer. That counted as saturation, so windows shrank for a delay that was the network's.

A later run had nine such servers, and a burst of 720,000 rows/s for 10 s, about 2.3 times what they served. Their loops were about 90% busy, so the windows left little unused.
On one generator, the write p99 was 0.6 to 0.8 s from the fifth second, and normal a second after the burst. With 0.13.0 it was 12 s at the end of the run, 8 s after the burst. Both refused over 2 million calls.

## The client's part

| Symptom | Cause | Change |
|---|---|---|
| A hot page delayed the other tenants of its client | The window counted calls. 16,384 pages are 160 MB, and their requests waited in the socket, in order | The window also holds at most 8 MiB of expected responses. A window by delay would have had the node's problem with slow disks, and coalescing helps only equal reads |
| The overloader's p99 grew for as long as the overload lasted | Shedding stopped once the longest flow and the next call were young, so medium flows aged without a limit | Each 150 ms, all calls above 300 ms fail |
| The same after a transfer | A shard's whole backlog became retries, which go first and never failed | In an overload, retries without an effect join the fair queue |

I suspected the retries first. That change alone left the p99 at 4.4 s; with the expiry it fell to 1.1 s, in single runs on a busy machine.

The commits before and after those changes alternated three times on a 32-core virtual machine with a busy host. Each case had six cores.

| Figure | Before | After |
|---|---|---|
| A hot page: the shared client's p99 over another client's | 4.5; 6.2; 5.7 | **1.1; 1.2; 1.1** |
| Its pages per second, in thousands | 50; 69; 56 | 76; 82; 87 |
| Twice the capacity: the overloader's write p99, ms | 1,237; 2,933; 3,801 | **623; 553; 999** |
| Its goodput, in thousands of rows/s | 54; 78; 76 | 60; 72; 72 |
| Five times: the overloader's write p99, ms | 4,063; 4,948; 4,817 | 4,325; 4,162; 4,915 |
| Its goodput; the calibrated capacity | 58, 65, 78; 32, 72, 75 | 60, 70, 68; 71, 70, 91 |
| A light client's failed purges, at either load | 0 | 0 |
| 32 callers load chunks: the write p99 of the other tenants, ms | 226; 16; 72 | 29; 33; 25 |
| An import of 1,500,000 rows beside them, s | 17.6; 13.5; 15.3 | 15.6; 15.1; 17.2 |

At five times, the generator's three cores were full, and its latencies count from the scheduled start. So that p99 includes the generator's own lag.
The old goodput was also cheaper: cold tenants passed the others, so in local runs a page had 7 to 15 rows, against 22 with fair expiry.

## Every case of the study

`e4925fcc` ran each case four or five times on a six-core virtual machine, with five nodes on two to four of the cores. Cells are ranges. The second row of a case has other parameters than the study's.

| Case | Figure | Limit | Result | |
|---|---|---|---|---|
| Twice the capacity, 10 clients | A light client's p99, ms | 500 | 174-215; no purge failed | Pass |
| Three times, 100 clients | | | 213-523; no purge failed | **3 of 4** |
| 32 callers write 4 MB | Others' write p99, in multiples | 15 | 5.1-5.7 | Pass |
| 200 write 300 KB; 64 write 2,000 rows; 2,000 write 20 KB | | | 1.2-2.5; 2.0-2.4; 3.4-9.5 | Pass |
| 1,000 adds/s to one key through gRPC | Others' failed calls | 0.1% | 0 | Pass |
| 3,000/s, with a timeout of 5 s | | | 0 | Pass |
| 1,000 counts | The next tenant's page p99, in multiples | 20 | 1.5-3.8 | Pass |
| 200 full scans | | | 14-30 * | **2 of 4** |
| 60,000 purges on a shared client | Its p99 over another client's | 3 | 0.9-1.1 | Pass |
| 30,000 named ones | | | 0.9-1.0 | Pass |
| A hot page at 100,000 reads/s | The same | 3 | 1.0-1.3 | Pass |
| 200 rows at 40,000/s; small values at 200,000/s | | | 1.1-1.2; 1.3-1.5, and one other call failed | Pass |
| 9,000 feeds resume from 5 s ago | p99 until current, s | 3 | 1.8-2.3 | Pass |
| 15,000 from 2 s ago | | | 3.4-8.1 * | **Fail** |
| A counter on another shard | Commits of 300/s | 200 | 291-308 | Pass |
| Overlapping counters in batches | Commits of 200/s | 180 | 10-16 | **Fail**; that is [no matter of admission](counter-groups.md) |

\* The core of the trigger, which also measures the figure, was 96 to 99% busy. A workload in another process had a write p99 of 13 to 25 ms.

These ran once, on a busy 32-core machine:

| Case | Limit | Result | |
|---|---|---|---|
| Balancing of large batches, on four shared cores | The busiest node sends 3 times the median's bytes | 1.3 | Pass |
| 8,000 idle connections | 256 MiB | 130 | Pass |
| 20 Python; TypeScript clients after a rolling restart | 60% on one node | 45%; 44%, and still falling | Pass |

### Five times the capacity

The study calibrates the capacity on an empty cluster, where pages are short and nothing flushes. The same closed load, repeated in the overload's place, reached a median of only 72% of it.
So that load alternated with the overload, four or five times on each of five machines.

| Figure | Limit | Five nodes on two cores, 13 runs | On one core, 10 runs | |
|---|---|---|---|---|
| Each machine's mean goodput, in % of the closed load's | 90 | 93; 97; **82** | **84**; 107 | **3 of 5** |
| A run's goodput, in % of the calibration | | 52-108 | 42-152 | |
| A light client's p99, ms | | 160-454 | 313-2,799 | |
| Its failed purges, of about 120 in each overload | 0 | **1** in all; the closed load also failed 1 | **3 and 11** in two runs | **20 of 23** |
| Runs with a normal p99 within 2 s | All | **7** | 10 | **17 of 23** |

- **The slow recoveries** come from the generator. It offers 500,000 calls/s on three cores, and either lags by seconds or reaches its limit of a million pending calls within 2.5 s.
  In the second case the client sees a fixed concurrency and fails nothing, so the load continues until that backlog has drained. The two runs that I read had full servers for all 4 s afterwards.
- **The failed purges** were cutoff timeouts: no majority answered within 250 ms. On one core, five processes take turns, and a node's metrics showed gaps of 300 to 400 ms in which its loop hardly ran. No window of one node can shorten those.
- **Goodput.** The servers' cores were 95 to 99% busy. In profiles, the queue takes about 5% of them. After a stall the windows also fall to 128, which makes batches small. A throughput that decays more slowly might help, and was not tried.

### One tenant's objects

One tenant created objects for 6 s as fast as it could. Cells are the write p99 in ms of a workload in another process, with a tenth of its load on that shard: the median second, and the worst one, over four runs. Before, it was 4 to 7, and in four runs 9 to 21.

| Objects | Created per second | Meanwhile | In the 5 s afterwards |
|---|---|---|---|
| Rate limits | 64-99 | 8-20; 27 | 5-31; 34 |
| Named purges | 790-1,520 | 8-18; 26 | 5-16; 20 |
| Holds | 22-28 | 12-33; 42 | 7-10; 15 |
| Retention policies of 1 s | 1,300 | 24-29; 55 | 6-9; 19 |
| Seals | 700-890 | 25-32; 60 | 6-9; 22 |
| Idle feeds | 2,000 | 10-16; 20 | **14-21**; 46 |
| Loaded rows, from 32 callers | 70,000-115,000 | **40-62; 524** | 6-14; 69 |
| Tombstones, 1,000 in each purge | 57,000-80,000 | **64-116; 198** | 6-9; 46 |

No call of the workload failed. Stored objects cost it little, except that 12,000 open feeds triple its p99: each polls about every 0.6 s, and passes no window. Creating them is a load like any other, but entries of one shard apply in order.

## Wrong guesses

- **Waiting for a core is no sign of saturation,** as above. The signal is now the idle time of the process's cores.
- **Saturation is no proof that the delay is the node's own.** A model tester added round trips of 50 ms and a busy neighbor on each core. Every window fell to its minimum: 9,900 writes/s against 92,000 in 0.13.0, and 28% of
  500 short scans per second failed, because scans without a limit ran two at a time. With the base delay, that case has 83,000 writes/s and no failure. Links that turn slow during the load leave 71,000 against 95,000.
- **The base delay cannot be measured under load.** Round trips and syncs both include the loop's cycles, and even their recent minima ran away: the base reached 1.2 s, and a light client's p99 2.4 to 6 s at five times the capacity.
  Samples of 50 ms with an idle loop still raised it, because a loop that waits for its core looks idle. It now rises only after a whole second below a third.
- **The client's sweep took 70% of its core** once the backlog was a tree, because each call is several cache misses, 50 times a second. Goodput fell to a third. A long backlog is now visited at most each second, unless a route changes.
- **A credit that ends at once** lets 4,096 calls renew the backlog, which the node then refuses. It now doubles in each round trip.
- **A credit for every stream** held one that was below its share at a p99 of 1.2 s, against 0.3 s without. Only streams with a queue get one.
- **Shedding down to a count** failed 4% of the other tenants' calls on a shared client: with the hot flow gone, theirs were the longest. No call is shed before 100 ms.
- **A gateway retried the leader's refusals,** and 6,000 gRPC callers got 5,900 writes/s against 9,600 before. Forwarded requests now wait a second, and the refusal goes to the caller: 10,600 against 7,600.
- **Requests that counted for 200 to 400 ms** probably let 1,000 stalled adds per second fill a saturated window: others had a p99 of 217 ms, and then 84.

- **Admitting a seal on its gateway** gave one shard 24 changes from each of five nodes, and the neighbor's median stayed at 55 to 61 ms. On the leader it is 14 ms.
- **A neighbor in the process of the trigger** showed seconds of delay from seals and policies, while one in another process had a p99 of 7 to 30 ms. The trigger had filled its own core.

The figures of that list are single runs on a busy machine, mostly with five nodes on one core.

## The same kind elsewhere

| Case | Change | Before; after |
|---|---|---|
| Balancing of 30 batches of 500 rows per second | A large write is up to four samples for the split key. A child needed 25 s of samples | The busiest node sends 12 times the median's bytes; 1.2 times |
| 8,000 idle connections of `admin` under 256 MiB | That user is sure of a quarter of the budget, and no longer exempt | 394 MiB; 124 MiB |
| A gateway's window of rows, and a stream's long scans | Prefixes take turns | A get was the last of 201; among the first 50 |

## Interactions

A quarter of the simulation's seeds have windows of two, and give every fifth request a timeout of 3 ms. The mechanism only delays or refuses an attempt before the log, as a network may, so it has no exhaustive model.

| With | Test, or why there is none |
|---|---|
| Splits, merges, moves, recovery, old and full disks, erasure, holds, seals | Those seeds. A waiting request has touched no shard, and finds its own when it starts |
| Cross-shard writes | `TestAddThatOutwaitsItsTimeoutIsNotLogged`, `TestLeaderAdmitsForwardedRequestsButNotThoseOfTheCluster` |
| Purges and cutoffs | `TestOverloadSlowsOnlyTheTenantThatCausesIt`, `TestBulkPurgesFailNoCallAndDelayNoOther`. A cutoff's wait shortens its timeout. A gateway's purge does not queue again at the leader |
| Loads, undo, live restores | `TestLoadOfOneTenantPassesTheChunksOfAnother`. A chunk that has waited 1.5 s is refused, and its gateway repeats it |
| Changes of seals and policies | `TestSealsTakeTurnsAmongThePurgesOfTheirLeader`. The wait precedes the log, and the fence is checked afterwards |
| Feeds, backups, restores into a new cluster | They keep their own limits |
| Roles | Authorization follows admission, so it is as recent as before |
| Mixed releases | 0.13.0 ignores both new fields. Its gateways send no timeout, so their requests start at once, and its clients still get refusals |

## Rules that remain

Admission has replaced the node's limit of requests per cycle, its refusal by delay, its limit of purges and its single count of forwarded calls. These look alike, but bound memory or stalled work, which no window counts for long:

| Rule | What it bounds |
|---|---|
| The budgets of requests, responses and proposals; a node's loads in progress | Memory |
| A stream's leases for long scans | Pages that their client does not read |
| The permits of methods outside `KeyValue` | Calls that wait for an unavailable shard |

## What stands in the way

- **A split rebuilds the index of all its shard's tombstones,** and writes them again, while the shard applies nothing. The index alone takes 7, 55 and 700 ms for 10,000, 100,000 and a million.
  So one tenant's tombstones lengthen its neighbors' requests once per split: by 330 ms after a few tens of thousands of purges, with five nodes on two cores. The children would have to share the index and its stored batches.
- **Feeds pass no window.** The polls of one gateway could share a message for each node.
- **An overload of the network or the followers alone** closes no window, so nothing is fair there. Heartbeats carry the peers' utilization, which could be a second signal.
- **A client fails nothing in the first 2.5 s of an overload,** because a burst must wait. Its own p99 reaches 3 s then.
- **Writes of 20 KB from 2,000 callers** had 1,215 and 2,252 calls/s against 1,832 and 1,720 without admission, and 0.45 to 0.62 times as many if all values were equal. Smaller batches compress less.
- **Fixed pools remain shared:** a shard's 1,024 unfinished cross-shard writes, the proposal budget, and the client's `MaxPendingCalls`. 6,000 callers of cross-shard writes failed no call of a neighbor.
- A gateway's refusal for one slow shard halves the Go client's window for that whole gateway.
- Leaders still move while all nodes are saturated.

# A cross-shard write in two log rounds

## Problem

One write in a hundred crosses shards. In a trace of the slowest 1% at `peak`, 91% of the writes were such a write, and 98% of the reads had waited
for one, for 37 ms on average. The answer took four log rounds: the write, `Prepare`, `Decide` and `Order`. Home reads waited from `Decide` to
`Finish`, and for the whole of a disk stall that began in between.

`Order` exists because [nothing may show a commit](commit-visibility.md) while a participant can still assign a lower timestamp.

## Options

| Option | Result |
|---|---|
| Commit at the highest prepare timestamp | Reasoned only. One round, but home reads then wait for undecided writes. |
| Log `Order` beside `Decide` | An earlier prototype. Three rounds and one more entry; the write p99 went from 40.9 to 40 ms. |
| `Prepare` reserves the next 20 to 40 ms of timestamps on its keys | A prototype took the read p99 of `peak` from 36 to 15-22 ms, in three rounds. Cutoffs lead the clock, other writers of a reserved key get `CONFLICT`, a stall outlasts the window, and a later write of another key of the participant can have a lower timestamp. |
| **Make the commit timestamp the participants' floor while `Decide` is logged** | Chosen. It has none of those costs, and takes three small calls. |

The [floor of a cutoff](cutoff-fence.md) was already durable up to 400 ms ahead of the clock, so raising it needs no sync. A `Prepare` renews that
reservation, in its own sync. The polled replicas also report the timestamp to later cutoffs; after a restart they report the whole floor.
If the poll fails, or the commit is over `--max-clock-offset` ahead, the logged `Order` serves as before.

| Change | By itself, in log rounds |
|---|---|
| `Prepare` is sent beside the home shard's entry | The answer takes one less. Shards on the same nodes may still queue for one disk. |
| The floor poll | The answer takes one less. Several participants log no `Resolve`. |
| `Decide` stores the home rows, and the leader shows them once the write is ordered | Home reads wait for one less, and for none with the poll. |
| A blocked read on a participant asks the home leader | It waits for none while the write is undecided, instead of up to the 3 s of a prepare timeout. |
| Small steps are applied on the loop, and `Finish` joins the next batch | Three worker tasks and up to one entry less |

A write with a precondition keeps its later answer. Its caller's next conditional write would otherwise meet the unresolved part, and back off.

## Result

Three alternating runs on a 32-core virtual machine. Its host was busy, so the CPU times of the changes were not measured apart.

| Load | Measure | Before | After |
|---|---|---|---|
| Puts across two shards, one caller | Median, ms | 4.3-4.4 | 2.5-3.0 |
| The same, 256 callers | p99, ms | 36-58 | 25-28 |
| | Server µs for each | 324-358 | 239-280 |
| `light` | Write and read p99, ms | 13.1-14.9, 4.1-5.3 | 12.1-14.9, 4.2-6.5 |
| `peak`, 8 s | The same | 35-69, 33-52 | 30-36, 16-19 |
| | Mean ms of a cross-shard write after its first entry | 45-55 | 16-18 |
| | Mean ms that a confirmed read waits | 0.72-1.20 | 0.01-0.02 |
| | Rows/s per core | 33,200-38,500 | 38,100-40,400 |

"After" includes the cheaper [purge limits](purge-admission-cost.md) and [scans](newest-page.md). An earlier series of `peak`, on a much busier host, had a read p99 of
1,516, 50 and 49 ms before, and 169, 71 and 18 after. The remaining tail is that of confirmations and commits.

## The wait that remains

A participant's read still waits for one log round once the write is decided. Some wait is unavoidable if other writes are never held back. While one shard makes
the timestamp durable, another can acknowledge a later write in the read's span, and the read must then know the outcome. The home shard has the largest value,
which is what a channel's page reads, so the wait is on the other side.

## What the simulation had missed

The window's prototype passed 2,000 seeds even without its conflict rule. The checker ordered only writes of one key, no put followed an acknowledgement closely,
and every message carries a clock, which hides a missing rule unless two clocks differ by more than the maximum offset. With all three changed, the
prototype fails 2 of 200 seeds of `commit-order`, and 8 without the rule; the old protocol fails none. Each of the 16 `commit-` [mutants](../experiments/mutants) fails a test.

## Wrong guesses

- The leader and its two neighbors seemed to have synced every committed `Prepare`. After a hedge, other followers commit it, and a stall then held the poll. It now
  takes answers without a sync first, and then asks all voters.
- An early `Prepare` had been rejected because a delayed discard could hit a retry. Naming the part's last prepare timestamp in the discard is enough.

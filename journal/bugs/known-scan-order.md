# A latest scan has the later of two puts and lacks the earlier

State: fixed

- **Found by** the project's own review. A model tester of the clients' record showed it without clock skew.
- **Symptom.** A client put a key on one shard, waited, and put a key on another. A latest scan returned only the second, even when both
  puts were sent after its first page.
- **Cause.** The scan reads at the highest timestamp that its shards report, and the other shards go on stamping below that until the scan
  reaches them. One shard can be ahead because of skew, a restart's floor, or a read ahead of the clock.
- **Fix.** Before a latest scan returns its first page, each shard that it has yet to read commits an entry at or above its timestamp. No
  write that is sent after that answer is in the scan, whatever the clocks. A multi-get or a single page has read all of its shards anyway.
- **Second fix.** The Go and Python clients send the highest timestamp that they have received as `after_timestamp`, and the leader
  [stamps above it](timestamp-ahead-hides-others.md). One client's sequential writes are then in order at every timestamp, without waiting.
- **Tests.** `TestWriteCommitsAboveItsAfterTimestamp`, `TestWriteCarriesTheHighestReceivedTimestamp` with its Python counterpart, and
  `TestLatestScanHasNoPutThatWasSentAfterItsFirstPage`. The reproduction on five processes, which failed in its first round, passes.
- **Cost.** The first page of a latest scan over several shards takes another round trip, and an empty entry on each remaining shard that is
  below its timestamp. It fails if one of them cannot commit. A shard that is ahead of the clocks moves the others of the scan ahead too.
  Each write request has 9 more bytes, which are not logged.

## What those fixes left

Both puts are sent while the first call of the read runs, by different clients, and the read is not strict. [The third fix](#third-fix) covers that.

**No protocol has all three of these properties:**

1. A read of several shards is the state at one timestamp, and respects the order of writes that share no shard and no caller's state.
2. A write waits for no reader, and for no node outside its own shards.
3. A read finishes although writes to its keys continue.

*Proof.* Let shards A and B have no node in common, and delay every message between them. By 2, both keep acknowledging writes. Deliver the
reader's messages one at a time, and in each gap between two deliveries complete a write on A and one on B. By 3 the read finishes, at some
timestamp R. Writes before the read are in it, and late enough ones are above R. Within a gap neither shard can tell which write came first,
so by 1 both writes are in the read, or neither is. Take the last gap whose writes are in it. The delivery that ends it reaches at most one
shard, say A. Now move that delivery, and A's next write, before B's write of that gap. With unbounded clock errors no node can tell the
difference, so the read has the same rows. It has B's write, and lacks A's, which was acknowledged before B's was sent. That contradicts 1.

So any fix gives up 2 or 3. These designs were first rejected, by argument:

| Design | Gives up | Why it is worse than the bug |
|---|---|---|
| One source of timestamps, or a wait for the clocks' error after each commit | 2 | Every write depends on one shard, or takes 500 ms and still trusts the clocks. |
| Read again until no write to the keys ran meanwhile | 3 | A tenant that writes once per round trip can never be scanned or exported. |
| Leaders stop stamping from their report until they learn R | 2 | Overlapping reads starve the writes. Queueing the reads behind them deadlocks across shards, as does a write that is prepared on one side. |
| Leaders withhold the commit of later entries until every shard has passed R | 2 | No deadlock, but every write of a shard waits for the slowest shard of any reader. A timeout must fail the read, so one slow node delays healthy shards' writes and fails reads. |
| The same for acknowledgements of the read's keys only | 2 | The least harmful. It has that fault for those keys, takes five rounds instead of two, and a get can still reveal the earlier write. |

## Strict reads

The second design is an option of each read. After all leaders have reported, each is asked whether the read's keys have a write above its report. It
confirms its leadership again, and looks up to its latest timestamp. Looking only up to the read's timestamp is not enough: the omitted write lies above it.

| How a leader detects a change | Verdict |
|---|---|
| Its timestamp has advanced | Another tenant's writes would starve the read, and so would the read's own empty entry. |
| The digests at both timestamps differ | Linear in the span, and it misses a put that was deleted again. |
| The page cache's `ScanChanges` | It gives up after 16 intervals of tombstones, so a span with many old purges would never succeed. |
| **Any version or tombstone of the keys above the report** | Chosen. |

`TestStrictReadThatHasALaterPutHasTheEarlierOne` runs the failing schedule. A third of the simulation's scans are strict, and the checker compares them with the order of the writes.

## Third fix

A model-labelled second reading found that the proof shows what a fix costs, and not that none exists. The fix gives up property 2, but only for a read whose keys change.

From cluster version 5, every latest read of several shards makes one strict attempt. For a scan, the floor poll is its first round. If the check fails, the leaders
[suspend their commits](../../docs/internals/architecture.md#a-read) until all of them stamp above the read's timestamp. The limit is on Raft's commit index, so it covers
acknowledgements, gets, followers and feeds alike.

| Hazard | Rule | Test that fails without it |
|---|---|---|
| An omitted write is acknowledged before another shard is fenced | The commit limit, and the fence | `TestReadThatSuspendsCommitsHasTheEarlierPutIfItHasTheLaterOne` |
| A suspension expires | The later rounds fail without it, so no answer depends on the timeout | The same, with a delay of 300 ms |
| A new leader commits | The last round confirms the term | `TestSuspensionFailsIfAnotherLeaderCouldCommit` |
| The child of a split commits | It compares the generation | `TestSuspensionFailsAfterASplitThatWasLoggedBeforeIt` |
| A home shard has shown a write that is still prepared | The report includes the floor | `TestSuspensionCoversAnAcknowledgedWriteThatIsStillPrepared` |
| It shows one during the suspension | The leader refuses that floor poll | `TestSuspensionOfAParticipantDelaysTheAnswerOfItsHomeShard` |
| A later get lacks a write that the read has | Latest reads wait for the fence, and a poll reports only committed timestamps | `TestLatestReadAgreesWithAGetOnTheOrderOfTwoPuts` |

The first version lacked the last rule, and let a polled scan look only for writes above its timestamp. That ordered the writes, but not the gets between them.

**Strict reads are unchanged.** A suspending read can have a write whose home shard is outside the read, and which that shard decides after the second round. A get of the write's key
on the home shard can still lack it then. To wait for such decisions would deadlock with the suspensions of other reads, so the promise of one instant stays with strict reads.

**Tests.** `TestLatestReadThatHasALaterPutHasTheEarlierOne` is the former expected failure. `TestOverlappingReadsOfBusyKeysStarveNeitherReadsNorWrites` runs 400 reads beside 2,000 puts per second.
The simulation's checker holds every latest scan and multi-get to the order, unless the run starts below cluster version 5. Without the fix, 1 of the first 300 seeds fails.
Five processes on one machine did not show the bug before the fix, in over 30,000 reads beside alternating puts.

**Cost.**

- A latest read of several shards sends one more request to each, which takes a round trip and a confirmation. A multi-get's shards logged its timestamp before, too.
- If its keys have changed, it takes three more rounds, and an empty entry on each shard that is below its timestamp.
- During two of those rounds, all writes of those shards wait, and during one their latest reads. One slow leader therefore slows the others, by up to 2 s for each attempt.
  With 100 ms of delay to one leader, the longest simulated put took 203 ms instead of 21. Without a delay it took 20 to 27 ms, against 19 to 21 without reads. Both predate the last rule above.
- A leader that runs the rounds and stops between them delays them until the timeout, which is about 50 ms for a first attempt.

These are medians in ms, from three alternating runs of 3 s, of five processes on three shared cores. One caller puts a key on each of two shards in turn, one scans both, and one gets both.
The machine's load changed between the runs, so the ratio to the put says more than the times.

| Load | Request | Before | After |
|---|---|---|---|
| No puts | Scan | 0.4, 0.4, 0.4 | 0.6, 0.6, 0.6 |
| | Multi-get | 0.3, 0.4, 0.4 | 0.6, 0.5, 0.5 |
| With the puts | Scan | 0.6, 1.4, 0.7 | 1.2, 1.6, 1.1 |
| | Multi-get | 0.6, 1.3, 0.7 | 1.2, 1.6, 1.1 |
| | Put | 0.6, 1.2, 0.6 | 0.6, 0.9, 0.6 |

No read failed. The throughput at `peak` was not measured.

These figures predate the fixes of three regressions: [a slow gateway](slow-gateway-stalls-healthy-shards.md), which also has the cost of wide scans,
[rolling upgrades](upgrade-sends-unknown-suspension.md) and [inspections](wait-behind-usage-and-verify.md).

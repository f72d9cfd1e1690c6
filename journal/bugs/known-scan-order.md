# A latest scan has the later of two puts and lacks the earlier

State: open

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

## What is left

Both puts are sent while the first call of the read runs, by different clients, and the read is not strict.
`TestLatestScanThatHasALaterPutHasTheEarlierOne` shows it.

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

So any fix gives up 2 or 3. None of these designs suits the default:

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

## Second reading

Model-labelled, by reading only. **The proof holds, but it shows what a fix costs, and not that none exists.** The backups do not affect it. Property 2 is one of latency and availability, and the designs that
give it up were rejected by argument, without a measurement. Left to try: make every read of several shards strict, and after a failed check have its leaders withhold the commits of the read's keys until
all have passed its timestamp. Only contended reads would then delay writes. It needs a timeout that fails the read and releases them.

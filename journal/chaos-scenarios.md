# Real-process scenarios

## Hooks without a build tag

The plan was to put the fault hooks behind a build tag. Then `go run ./cmd/tidemark-chaos` would need the
tag, and so would `go test`. Instead the nodes run from the chaos executable, which passes its wrappers to
the same `start` command; `tidemark` does not import them. Each node maps a small file of fault settings
that the harness changes, so a fault begins at a known moment and survives a restart.

## Can they fail?

Each bug was injected alone, and run once at 4,000 rows/s.

| Injected bug | Scenario | Result |
|---|---|---|
| The log is not synced | `kill-all` | Caught: digests differ, and rows are lost |
| A restarted replica counts as verified | `old-disk` | Caught: the old value is read |
| A tie survives | `kill-all` | Caught after 2 s: `resurrected_row` |
| Retries are not deduplicated | `kill-all` | Caught: `unexpected_row` |
| Reads ignore prepared writes | `random` | Caught after 1.4 s: `lost_row` |
| A table is not synced | `checkpoint`, short form | Missed at first; then the run failed, but on a timeout that also occurred without the bug |

The last was missed because the harness wrote a file's buffered data when it was closed; now only a sync
does. The fifth also seemed to be missed, and an audit was added that reads a cross-shard row while it
commits. The real reason was that the injection had removed only one of two guards. Whether the other reads
would have caught the complete bug was not measured.

## Overload

The first `overload` run passed with 189% of "peak" and no refusal: the peak was limited by the calls in
flight, and the generator could not outrun the nodes. With the nodes on three cores, five times the peak
collapsed the cluster. Each row is one run on a shared machine.

| Client | Share of peak served | Write p99, 5 s after the overload |
|---|---|---|
| Sends all 200,000 pending calls, and retries each within 500 ms | 16% | 36 s |
| At most 8,192 unanswered calls per node | 85%, but the generator reached only 1.3 times the peak | 3.9 s |
| At most 4,096 calls beyond the highest answered, halved on a refusal | 104% | 2.5 s |
| Also refuses new calls once that queue is a second long | 58% | 16 s |
| The same, with a cheaper refusal, and 512 MiB nodes instead of 2 GiB | 115% | 52 ms |

Refusing a request costs a node nearly as much as reading it, so retries of a large backlog left no time for
work. A window on unanswered calls would let one stalled shard block a node's others; a window from the
highest answered tag does not. The backlog then still took too long to drain, hence the bound on its age.

That bound then failed `kill-all` on a busy machine: the backlog of a 2 s outage took over a second to drain, and
17,440 calls were refused. It now applies only once a backlog has lasted 10 s.

The fourth row is not fully explained. Its peak was measured before the first flush, and throughput fell by
a third or more once flushes ran; its nodes, with 0.6 cores each, also declared each other down 96 times. The
scenario now uses write buffers small enough to flush while the peak is measured.

## A follower that never caught up

On a machine with a load average of 150 to 250, `checkpoint` waited two minutes for every replica's digest in
five runs. In the one that was watched, a returning 64 MiB node installed 14 snapshots in a row: it applied
about half as fast as the others, so the leader's log reached its cap of 96 MiB each time. Nothing slows a
majority down for a follower, so a follower that is slower than the load never catches up. No answer was
wrong. The short form, which had two of the five, passed once its calls in flight were bounded.

## Open misses

All timed runs shared a busy machine, so each figure varies. The causes below come from reading the code.

| Miss | All runs | Likely cause |
|---|---|---|
| A leader that cannot receive | 852 and 893 ms | Its heartbeats keep arriving, so followers adopt it again and refuse votes until it steps down. Dropping the heartbeats of a node that is not live should end that |
| Ten times the promotion backlog | 13 and 15 times as long | The small backlog fits the entry cache and needs no flush; the large one does neither |
| A killed node returns | Worst round 251 and 582 ms after the smaller Raft window, 614 ms before | Its replay competes for the same cores. Not profiled again |
| Latency 5 s after an overload | 52, 147 and 1,012 ms | The nodes' own queues are bounded in bytes, not in time |
| Read p99 with a slow follower | 0.93 and 1.8 times | Not examined |

## Reads of a hot channel slowed each other down

With 15% of 140,000 rows/s in one channel, throughput fell to about 1,000 rows/s within seven seconds, and
both runs averaged under 7,000. A latest read took its timestamp before it queued for a worker, so its reverse
scan stepped over every message written meanwhile, 10,000 per second of delay, which lengthened the queue.
It now takes the newest final timestamp when it runs. One run then held 139,000 rows/s with a read p99 of 102 ms.

## Earlier results, on a busy machine

No run of the unmodified code has reported a violation. Several limits on time are missed.

These are the latest run of each scenario, with seed 1 unless stated, on a 32-core AMD EPYC virtual machine
that other tests kept busy. The timed scenarios ran on 16 of its cores at high priority, generator included,
and shared the disk. Peak was 150,000 to 183,000 rows/s, and the longest write without any fault was already
170 to 360 ms. They have not been measured on an idle machine.

| Scenario | Measured | Limit holds |
|---|---|---|
| `kill-all` | Healthy 1.0 to 1.3 s after the restart | Yes |
| `random`, seeds 1 to 10 | About 70 faults per run; 21,000 writes of unknown outcome with seed 10 | Yes |
| `checkpoint`, seed 2 | 107 crashes in file operations; 19 of 36 purges interrupted | Yes; it times out if the nodes are starved of CPU |
| `old-disk` | 0.8 s to resume after an intact restart with two nodes dead | Yes |
| `empty-disk` | Two nodes rebuilt in 7 s | Yes |
| `corrupt-table`, `corrupt-log`, `failed-fsync` | No failed call | Yes |
| `full-disk` | Space returned 8 s after the purge | Yes |
| `slow-disks` | Election in 14 s; 25 s after a reboot of all nodes | Yes |
| `promotion` | 1.4 s in one shard; 1.1 s in 75 | Yes |
| | 15 times the 90 ms of a tenth of the backlog | **No** |
| `overlap` | Worst ratio 1.06 at p50 and 1.10 at p99, to a p50 of 1.1 to 1.7 ms; first page after the purge in 1.4 to 2.8 ms | Yes |
| `leader-kill` | Longest write 100, 163 and 131 ms | Yes |
| | When the node returned: 218, 582 and 276 ms | **No** |
| `leader-pause` | 618, 635 and 639 ms | Yes |
| `stalled-disk` | 705, 741 and 721 ms | Yes |
| `leader-partition` | 545 ms both ways, 614 ms unable to send, 893 ms unable to receive | **No** |
| `two-nodes` | 975 ms both paused, 218 ms both killed (1,294 ms when they returned), 676 ms one killed and one cut off | **No** |
| `slow-follower` | Write p99 0.86 and read p99 1.8 times normal; 0.6 and 1.05 times during a rebuild | **No** |
| `overload` | 86% of peak served, in 500 of 512 MiB, with only retryable errors | Yes |
| | Write p99 1.0 s, from 5 to 8 s afterwards | **No** |
| `steady` | No election in 1 minute at 167,000 rows/s; 30 minutes were not run | Yes |
| `rolling-restart` | Longest write 68 ms and 175 ms in two runs; 153 and 108 ms undisturbed | **No** |

## The promotion backlog and a new cluster's first flushes

After the erasure watermark of an entry became its replica's applied timestamp, five of six full runs of `promotion` ended
before the measurement in one shard. A new shard has applied nothing, so its first entries count as due for erasure. The log
then rotates about 1 s and 5 s after the start, which flushed the buffers that the scenario was filling. An 11 s wait in
the scenario hid that, and the figures at `bace1e4` were measured with it. Without the wait, the short forms of `promotion` and
`corrupt-table` failed now and then: the rotation at 5 s truncated the log while the corrupt node was down, so a snapshot replaced its tables unread.

Scheduling those entries by the age of their segment stopped both rotations. But 2 of 4,000 simulation seeds (583 and 2161) then
did not report a purge as erased, so that fix is not used.

| Change | Short `promotion` on a busy machine |
|---|---|
| A new shard's leader commits a timestamp from its clock before any value, and followers use that as the watermark even if they have not applied it | No rotation, but 2 of 15 runs failed |
| The leader also proposes the first GC threshold at once, and every replica publishes it when it applies it, not up to two sweeps later | 48 of 48 passed, none with a repeated setup; so did `corrupt-table` |

The first attempt at the first change asked for the timestamp when the leadership began. The recovery election's own entry was not yet
recorded then, so an old shard that recovered never became ready (seeds 168 and 198). The request now follows the apply.

One short run waited two minutes for its undecided purges. Its disks had stalled and leaderships had moved, probably the last
shard's to the one node that applies. A purge that ends before the kill now counts as an interrupted setup.

That rule had a race, which [failed CI once](bugs/promotion-test-race.md).

## Where a promotion's time goes

A timeline of the new leader, for one shard with 256 MiB of unapplied writes, on a busy machine:

| Step | Before, ms | After, ms | Cause |
|---|---|---|---|
| The kill is noticed | 20 to 50 | 20 to 30 | The kernel closes the sockets after it has freed the memory |
| Election | 137 to 250 | 79 to 87 | Raft read the whole backlog from the log, on the loop, to look for a membership change. The replica knows that there is none. The rest is the delay of a lagging candidate. |
| Apply | 270 to 490 | 230 to 360 | About 1 GB/s, as for a tenth of the backlog |
| Apply paused | 146 to 351 | 198 to 427 | The backlog and the buffer exceed the buffers' budget, so a flush must finish first |

In three alternating rounds the totals were 919, 740 and 999 ms before; 880, 993 and 964 ms with only the budget checked after each apply
task, which starts the flush up to 100 ms earlier but also pauses earlier, since the buffers no longer overshoot; and 736, 960 and 687 ms with both.
The time is linear in the backlog except for the two steps that a tenth of it never reaches: the lag delay and the flush.

## A digest that a split changed

Three full runs of `promotion` failed their digests after compaction. The digest was the list of the shards' hashes, and the writes that wait
for a compaction now sometimes take the shard past the split size first. A fourth run printed both lists: the hashes of the two halves,
`35d06a35b5901693` and `ee79c9a51106e423`, add up to the expected `244a33dac696fab6`. The digest is now that sum, with the row and byte counts.

# Pacing snapshots by latency

## Problem

A rebuild ran at 135 MB/s, against a target of 400. A higher fixed `--snapshot-rate` would fill a slow link, and did not help: the planner gave a receiver two large shards at once.

## Decision

A repair may use four times the planner's budget. Each sender starts at 64 MiB/s, and adds 8 MiB/s every 100 ms while the rate is its limit. It halves the rate when the sum of loop
delay, sync delay and round trip, on itself or a receiver, exceeds that from before the transfers by a half plus 1 ms. Heartbeats already carry those figures.
Followers as senders were not built: the four leaders already supply all eight transfers.

## Results

`experiments/restart-and-rebuild/measure.py rebuild --flags='--memory 2GiB'`, one run each on a busy machine whose five nodes share one disk. Latencies are p99 in ms.

| Variant | Data | MB/s | Write; read before the failure | During the first 3 s |
|---|---|---|---|---|
| Two transfers, fixed limit of 1 GiB/s | 0.9 GB | 103 | 18.8; 9.7 | 32.1; 17.2 |
| Eight transfers, paced | 1.5 GB | 315 | 17.3; 7.4 | 16.5; 6.8 |

**The rate still misses its target.** The run took 4.7 s, including the rise of the rate. The receiver used 1.8 cores, because it decodes and indexes every row.
Eight transfers without pacing were not run, nor was a slow link.

## One slow sample

With [table files](file-snapshots.md#results), this pacer became the limit. A raised latency now takes a quarter of the rate, and only each one that follows it a half. The rate rises by a sixteenth, or at least 8 MiB/s.
With one slow sample a second, `TestRateFollowsTheLatency` had 93 MiB/s, and now has over 420.

## On 21 machines

The question for separate machines: does the foreground p99 at most double while a node is replaced, with [the wider margin](file-snapshots.md#fewer-copies-and-a-wider-margin), and during a [consolidation](consolidation.md)?

[`replace.sh`](../experiments/large-shards/README.md) ran once on 21 four-core machines with 8.6 GiB each, in 504 shards that 0.13.0 had written. The load was 82,000 rows/s.
One node was killed, an empty one joined, and ten seconds later the first was declared destroyed. The latencies are those of a further 2,000 rows/s, in periods of 3 s.

| Phase | Periods | Write p99 in ms: median; highest | Read p99 | Copied by all nodes |
|---|---|---|---|---|
| Before the finalization | 8 | 28; 37 | 17; 28 | |
| Consolidation | 16 | 32; 40 | 21; 31 | 16 MB/s |
| Repair, which took about 12 s | 4 | 33; 33 | 21; 23 | 480 to 830 MB/s |
| Balancing towards the new node, and consolidation | 13 | 26; 31 | 15; 21 | 100 to 440 MB/s, and 16 |

**The p99 rose by at most 30%.** The new node had 5.4 GB after 70 s, behind a link of about 141 MiB/s. No answer was wrong. Three range deletes missed their cutoff's timeout, at times that were not recorded.
The table omits the first 17 s after all nodes had restarted with the new release; the first period had a p99 of 5 s. The shards had about 70 MB, and the repair was too short to show a steady rate.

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

# A follower that is slower than the load

## Problem

Such a follower never caught up, and nothing said so. A simulated follower whose applies take 3 s showed more:
it went on acknowledging entries, so the leader saw it as current and could hand it the leadership, and its log grew
with the backlog, to 109 MiB in 37 s against a budget of 6 MiB.

## Options

| Option | Finding |
|---|---|
| Slow the writes to the slowest follower | Bounds the lag, but one bad disk then sets the latency of all of its shards. Not built. |
| Replace the follower | An operator can. Under a load that is too high for every node, it would only add copies. Not built. |
| Let it fall behind, and skip ahead by snapshots | Chosen. A snapshot costs the follower no applies, flushes or compactions. |

A lagging follower now refuses entries while its log is at twice its budget, so the leader sees the lag, truncates and
sends a snapshot. In the same test the log peaks at 12.3 MiB, the lag at 7 s, and the follower installs four snapshots.
Refusing at a fixed backlog per shard was the first idea, but followers may rightly hold 256 MiB of unapplied entries.

Lag is measured on the follower, from learning of a commit to applying it. The difference between the applied
timestamps of leader and follower would report an hour of lag for the first write after an idle hour.

## On real processes

`lagging-follower` stops one node for 190 ms of every 200 ms, at half of peak load (111,000 rows/s) and with 512 MiB
per node. In one run on a busy machine its lag was 32 s after 40 s, and it caught up 8 s after the throttle ended,
with seven snapshots in all. The clients' p99 was 0.77 times that of the 10 s before, which is noise. The bound on lag
is one of log bytes, not of time.

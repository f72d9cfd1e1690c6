# Reads through one slow node stalled the writes of healthy shards

State: fixed

**Found by:** a model tester of the [third fix of the scans' order](known-scan-order.md#third-fix), which caused it. No release has it.

**How it showed:** A node that led no shard had links with 100 ms of delay, and served five pages per second of a busy span of two shards.
Another tenant's puts on those shards took 237 ms instead of 1. With 400 ms they took 1.7 s, and every page failed.

**Cause:** The gateway ran the rounds of a suspension, so that lasted for two of its own round trips. Overlapping reads kept the shards suspended all of the time.

**Fix:** The gateway asks the leader of the read's first shard to run the rounds. That leader has one queue for each set of shards. Its reads share
an attempt, and the next attempt waits for at least as long as the shards were suspended.

A budget on each suspended shard was rejected by argument: a read needs all of its shards at once, and independent refusals could starve it.

**Failed attempt:** With 300 ms of delay to one leader, attempts failed although their timeout sufficed, and reads timed out. They succeed since the rounds
tolerate a node's silence for the suspension's timeout. By reading, the router had repeated a step on another path.

**Tests:** `TestSlowGatewayDelaysNoPutOfHealthyLeaders` and `TestReadsOfASlowLeaderSuspendAnotherShardForAtMostHalfOfTheTime` in `internal/simulation`.
Without the fix, the longest put takes 405 ms, and the share is 86 to 96%. In the reproduction, the puts' median is now 2 ms and their p99 12 ms.

**Cost:** A read whose keys change takes one more hop, and can wait for the previous attempt and the interval after it. The limit of one half applies to each set of
shards, so reads of many different sets can still keep a shared shard suspended. A slow *leader* still delays the other shards' writes, until it hands over.

Wide scans of changing keys remain expensive, because each attempt suspends every shard. These are 50 first pages per second of 1,000 shards beside 500 puts
per second, in ms. Each is one run of five processes on four cores of a loaded machine.

| Build | Put, median | Put, p99 | Page, median |
|---|---|---|---|
| 0.10.0, without the order | 1.2 | 56 | 3.4 |
| Before this fix | 112 | 1,812 | 2,389 |
| With it and [that of the checks](wait-behind-usage-and-verify.md) | 17 | 184 | 335 |

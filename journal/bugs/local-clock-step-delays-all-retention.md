# A step backwards of most clocks around one node delays retention and the backups' expiry everywhere

State: partly fixed

- Group: Erasure and access
- Trigger: Most clocks of one node's peers are behind for longer than a policy's lag, or while a node starts
- Effect: All earlier rows under a policy, and backup files, expire later by up to the step, at most by `--keep`; only rows raise an alert
- Workaround: Remove due rows with `delete-range --written-before`.

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** Of five nodes with three replicas, two were 10 minutes behind for 3 s. They shared only one shard, with a third node.
A row in another shard, whose voters all had right clocks, was still readable 20 s after it was due. By the code, backup files are delayed too.

**Cause:** A node's reference is the median of the nodes that share a shard with it, which a minority of the cluster can decide.
The [history of offsets](../clock-history.md) is one for all keys, so that node's low offset lowers every cutoff for one `--keep`.

**Fix:** A node's timestamps stand still after a step backwards, so it reports those instead of its reference. A step now delays by its duration, if that is
less than its size and no node starts during it. A new stream of change files takes its time from the same clock.

**What is left:** A longer step still delays all shards, which [raise the alert](late-retention-raises-no-alert.md). Ignoring it would remove that node's rows early.
A complete fix relates each offset to the spans that its node led, and was not built.

**Test:** `TestBriefStepOfOneShardsClocksDelaysNoOtherShardsRows`, `TestStreamThatBeginsDuringAStepBackwardsKeepsItsFiles`, and the expected failure
`TestWrongClocksOfOneShardDelayNoOtherShardsRows` with a step of 45 s, in `internal/simulation`.

**Cost:** While timestamps stand still, the directory writes the setting about once a second instead of every 10 s.

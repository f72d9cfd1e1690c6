# A step backwards of most clocks around one node delays retention and the backups' expiry everywhere

State: open

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** Of five nodes with three replicas, two were 10 minutes behind for 3 s. They shared only one shard, with a third node.
A row in another shard, whose voters all had right clocks, was still readable 20 s after it was due. By the code, backup files are delayed too.

**Cause:** A node's reference is the median of the nodes that share a shard with it, which a minority of the cluster can decide.
The [history of offsets](../clock-history.md) is one for all keys, so that node's low offset lowers every cutoff for one `--keep`.

**Fix:** None was built. Ignoring such an offset is unsafe: a leader with that reference gives its rows low timestamps, which would then expire early.
A complete fix relates each offset to the spans that its node led. The delayed shards [raise the alert](late-retention-raises-no-alert.md).

**Test:** The expected failure `TestWrongClocksOfOneShardDelayNoOtherShardsRows` in `internal/simulation`.

**Cost:** None.

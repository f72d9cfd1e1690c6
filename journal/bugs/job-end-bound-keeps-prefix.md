# The end bound of a load job or hold keeps a deleted prefix

State: fixed

**Found by:** a model review of purged bounds, and reproduced in the simulation.

**How it showed:** A load job covered the prefix `customer-name/`, and the shards split at its bounds. The job ended, and its rows were deleted and erased.
A shard that was too large to merge by size still began at `customer-name0`.

**Cause:** The end of a prefix's span is the prefix of none of its keys, so no deletion marked it. A split at such a bound also dropped any mark that it was given.

**Fix:** That split now marks its child, with a timestamp that delays no purge. Once no rule stores the key, the leader lowers the mark to the start of the history, and the bound
goes like a deleted one. Bounds from earlier releases stay; `shard merge` removes them.

**Test:** `TestBoundsOfAnEndedLoadJobKeepNoDeletedPrefix` in `internal/simulation`.

**Cost:** Up to two splits and two merges after each hold or job that has split shards. Purges in the adjacent shards wait for those, and so for every node.

# A shard's bound keeps the key of an erased row

State: open

**Found by:** a model review, and reproduced in the simulation.

**How it showed:** A shard split at the key that it chose itself, and all its rows were purged. When the receipt said `erased`, the node's files still held the
rows' common key prefix. No value stayed.

**Cause:** An automatic split takes the shortest separator of two sampled keys: their common prefix and one more byte, which can be the whole key. Descriptors
and routes keep that bound for ever, because shards never merge.

**What is left:** No choice of the key can fix it. Every key between two keys begins with their common prefix, so a shard whose rows share a prefix either
stores that prefix in a bound or never splits. The bound would have to go after the purge, by a merge of shards, which does not exist and was not attempted.

**Test:** `TestShardBoundKeepsNoKeyOfAnErasedRow` in `internal/simulation`.

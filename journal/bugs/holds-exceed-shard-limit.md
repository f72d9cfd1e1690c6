# Holds on 32 channels made the cluster refuse every purge of their tenant

State: fixed

**Found by:** a model tester of purges.

**How it showed:** With default settings, 32 holds under one prefix split a tenant of 32 rows into 65 shards. Its purges then failed
with `INVALID_ARGUMENT`, also after the holds were released, because shards never merge.

**Cause:** `--max-shards` takes the number of shards for a measure of a span's width. A hold adds two shards whatever the width.

**Fix:** A leader marks a split whose keys are bounds of the shard's holds. Its children record the shard that was divided, and the limit counts them with that
shard. Every other split still adds one. Ignoring empty shards was rejected: 65 held channels with a row each would exceed the limit too.

**Test:** `TestShardLimitIgnoresTheSplitsOfHolds`. On real processes, both of the tester's purges now commit.

**Cost:** One field in `Split` and one in the descriptor. The splits that an earlier release logged do not say why, and still count.

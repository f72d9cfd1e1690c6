# Holds let a tenant create shards without limit

State: fixed

A model tester of the server's guards suspected it by reading, and a test on a real node confirmed that no limit applied.

**Cause.** Each legal hold splits shards at its bounds, and shards never merge, so creating and releasing holds adds two shards each time.

**Fix.** Once 256 shards within a user's `hold` spans have under 1 MiB, its holds cause no further split: a legal one with a new bound is refused, and an expiring one
lasts as a reader's does. A counter per user would not fit in the policy. Skipping the split of an accepted hold would make a neighbor's purges late.

**Test.** `TestTenantCannotSplitShardsWithoutLimit`.

**Cost.** After about 128 holds of small spans, or with that many pre-split empty shards, a tenant needs an administrator for a hold with new bounds. While the
directory reports no sizes, every shard counts as small.

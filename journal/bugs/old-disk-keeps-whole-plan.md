# An old disk keeps a purged bound in its recovery's plan after `erased`

State: open

- Group: Erasure and access
- Trigger: After a recovery, a shard's bound is purged and erased, and a node then starts from an earlier copy of its disk
- Effect: Its file `recovery` keeps that key prefix for about a 200th of `--erasure-deadline` after the receipt is `erased` again
- Workaround: Start the node with an empty directory instead

**Found by:** a model tester of [trimmed plans](../trimmed-plans.md), on real processes. Release 0.13.0 keeps that key for ever.

**How it showed:** When the receipt was `erased` again, a restored node still had the key in three of four runs. It was gone 15 s later, with a deadline of 12 s. No row or value remained.

**Cause:** The trimming waits for the cluster's watermark, which the node's own regression lowers. The round that ends the regression does not wait for the trimming, because the bound is no longer a target of erasure.

**Left to try:** Trim by the watermark that the cluster had reached, and keep the node's regression until then.

**Test:** `TestOldDiskWithAWholePlanKeepsNoBoundAfterItsErasure` in `internal/simulation` is expected to fail.

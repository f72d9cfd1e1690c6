# An old disk keeps a purged bound in its recovery's plan after `erased`

State: fixed

**Found by:** a model tester of [trimmed plans](../trimmed-plans.md), on real processes. Release 0.13.0 keeps that key for ever.

**How it showed:** When the receipt was `erased` again, a restored node still had the key in three of four runs. It was gone 15 s later, with a deadline of 12 s. No row or value remained.

**Cause:** The trimming waits for the cluster's watermark, which the node's own regression lowers. The round that ends the regression does not wait for the trimming, because the bound is no longer a target of erasure.

**Fix:** The trimming uses the watermark that the cluster had reached. Once any bound has been erased after a recovery, a regressed node limits each round until it has trimmed its plans.

**Test:** `TestOldDiskWithAWholePlanKeepsNoBoundAfterItsErasure` in `internal/simulation`.

**Cost:** Such a regression also waits for the receipts of every shard.

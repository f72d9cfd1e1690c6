# Nested holds stop the cluster's watermark

State: fixed

**Found by:** a model tester who followed the leads of a review.

**How it showed:** With 208 KB of nested holds, purges outside every hold stayed `committed` past their deadline.

**Cause:** The watermarks had the same limit as the holds, 256 KiB, but each bound of a nested hold occurs twice in them. Coarsening cannot
shrink what is already stored, because the cluster's watermarks never decrease.

**Fix:** The limit is three times that of the holds.

**Test:** `TestWatermarksRiseUnderNestedHoldsOfTheLargestPolicy` in `internal/directory`.

**Cost:** With such holds, the cluster record can take 768 KiB instead of 256; not measured.

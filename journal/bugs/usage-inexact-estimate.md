# The usage of a span with 200 versions was not exact

State: fixed

A model tester of storage got 196 to 202 rows for prefixes with 200 large rows each.

**Cause.** The budget of blocks was divided equally among the index blocks that overlap the span, so a full one between two nearly empty ones was sampled.

**Fix.** The sampler first counts the overlapping data blocks, and reads all of them if they fit the budget.

**Test.** `TestUsageIsExactFor256LargeRows`.

**Cost.** One more pass over a few index blocks; not measured.

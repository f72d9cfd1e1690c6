# An import of 2 million distinct new keys counted 14,336 as superseded

State: refuted

**Found by:** a model-labelled study of release 0.13.0, in one run.

**Cause:** That is exactly seven chunks of 2,048 rows. The client repeats a chunk whose attempt times out, and the repetition finds the rows of the first attempt. `LOAD_RESULT_SUPERSEDED` is specified so, but the manual omitted it.
The filter gives that result only if the key has a row with the same or a higher origin, so no row is lost.

On three nodes of 0.13.0, an undisturbed import of 2,000,000 new keys counted none. With all nodes paused for 6 s, it counted 4,096, and the span then had 2,000,000 rows. The first run's logs were not kept, so its retries are inferred.

**Fix:** The manual says it. Rejected by reading: counting an equal row as loaded, which would make every rerun report that it has loaded everything, and a stored result for each chunk, which costs memory on every replica for a count.

**Test:** None.

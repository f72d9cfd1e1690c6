# An abandoned merge of a purged bound makes an erasure late

State: fixed

**Found by:** a long run of the simulation, in seed 81087902 of `TestSeeds`. Release 0.12.0 fails it too. It was not run on real processes.

**How it showed:** A purge was not erased within the seed's limit of 42.1 s. With a longer limit, it was erased at 47.0 s.

**Cause:** The purge's timestamp was 23.5 s ahead of the clocks, for a reason that was not traced, so the merges of its bounds began at 27.7 s. The second was given up because one node had no running replica,
and was repeated only 10 s later.

**Fix:** The source repeats an accepted offer after about 1 s instead of 10. A target that still runs that merge only accepts it again.

**Test:** `TestAbandonedMergeOfAPurgedBoundIsRepeatedSoon` in `internal/simulation` restarts a voter just after the offer, and failed before the fix.
It replaces the test of that seed, which changes of the loop's schedule had made pass without a fix. A first attempt, with a voter that was already down, passed without the fix: the offer is then refused, and that was always repeated soon.

**Cost:** One message per second during such a merge.

# An abandoned merge of a purged bound makes an erasure late

State: open

- Group: Erasure and access
- Trigger: The merge of a purged bound is given up shortly before the deadline, because a replica is not running
- Effect: The purge is erased late, after a retry 10 s later
- Workaround: Leave a margin in `--erasure-deadline`

**Found by:** a long run of the simulation, in seed 81087902 of `TestSeeds`. Release 0.12.0 fails it too. It was not run on real processes.

**How it showed:** A purge was not erased within the seed's limit of 42.1 s. With a longer limit, it was erased at 47.0 s.

**Cause:** The purge's timestamp was 23.5 s ahead of the clocks, for a reason that was not traced, so the merges of its bounds began at 27.7 s. The second was given up because one node had no running replica,
and was repeated only 10 s later.

**Fix:** None was tried.

**Test:** The expected failure `TestSeedWithAnAbandonedMergeErasesItsPurgeInTime` in `internal/simulation`, which runs that seed.

**Cost:** None.

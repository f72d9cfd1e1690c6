# A purged bound that only the followers have marked is erased late

State: open

- Group: Erasure and access
- Trigger: A leader of release 0.8.0 split a shard inside a purge, and only its newer followers marked the bound
- Effect: The purge can be erased about a tenth later than `--erasure-deadline`
- Workaround: Leave a margin in `--erasure-deadline`

**Found by:** a change of the replication's timing, after which the only seed of this scenario's test failed.

**How it showed:** With a deadline of 20 s, the erasure took 18.8 to 22.2 s in 24 seeds without that change, and 18.8 to 21.1 s with it. About half of each were late.

**Cause:** Not traced.

**Fix:** None was tried.

**Test:** The expected failure `TestMarkOfOnlyTheFollowersRemovesABound` in `internal/simulation`. It requires the erasure within 3 s after the deadline.

**Cost:** None.

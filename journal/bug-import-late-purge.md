# An import restores the rows of a purge that is resolved below the read threshold

State: open

- **Found by** a model tester of erasure, on real processes (3 of 3 runs, control 0 of 2). `c2d327b` has it too (3 of 4).
- **Symptom.** A cross-shard purge was decided during an import with `--exported-at`. Its home shard then had no quorum for longer than `--history`,
  which was 20 s. Between 1,453 and 4,096 purged rows, at most one chunk, were written after the purge's commit. The import exited with 0.
  A write is retried for nine minutes, so the default history of 4 h is safe.
- **Cause.** The chunk in flight gets `CONFLICT` from the prepared purge, and retries. Meanwhile the read threshold passes the purge's commit timestamp.
  `evaluatePrecondition` ignores tombstones at or below that threshold, so `if_not_purged` is met once the purge is resolved. The import listed its
  receipts before the purge, and its undo takes only rows at or below the commit.
- **Fix.** None, and none was tried. Comparing with the GC threshold is not enough: the next `advance_gc` can precede the retry, which is
  presumably how `c2d327b` fails.
- **Recommended design.** The shard must refuse a precondition that it cannot evaluate. With a new field, so that old entries apply as they did, it answers
  `BELOW_GC_THRESHOLD` if `committed_after` is below the read threshold. The import then lists the receipts again, filters the chunk, and retries with the
  timestamp of that listing.
- **Test.** `TestPreconditionMatchesAPurgeResolvedBelowTheReadThreshold`, an expected failure. Its control keeps the threshold below the commit.

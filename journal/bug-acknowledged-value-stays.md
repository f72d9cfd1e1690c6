# A home shard without a quorum keeps the purged values of an acknowledged write

State: open

- **Found by** a model tester of erasure, on real processes.
- **Symptom.** Cross-shard batches were acknowledged, and their home shard then lost its quorum. Their rows in a healthy shard were readable, and were
  purged. At twice the erasure deadline, the manifests of three running nodes still held three of the values.
- **Cause.** The home shard's pending record holds the whole request, with the values of other shards, until `Finish`. A write is acknowledged before that
  entry, which needs a quorum. The healthy shard's purge does not reach the record. [An earlier fix](bug-prepared-write-delays-erasure.md) left the values of
  unresolved writes, but this write is resolved in the purged shard. The receipt is rightly [not `erased`](bug-unrelated-failure-delays-erasure.md),
  and the values leave once the quorum returns.
- **Fix.** None, and none was tried.
- **Recommended design.** Once a commit is decided, every participant has prepared its part. The `Decide` can then drop the other shards' values from the
  pending record, under a new field, so that old entries apply as they did. A retry's comparison with the request must use a hash. A replica that has not
  learned of the `Decide` still keeps the values. To cover that too, the home shard must never log them, and a new leader must abort an undecided write.
- **Test.** `TestAcknowledgedWriteWithoutItsHomeShardKeepsNoPurgedValue`, an expected failure.

# An unfinished cross-shard write keeps its purged values while a shard has no quorum

State: open

- **Found by** a model tester of erasure, on real processes (5 of 7 runs, control 0 of 1).
- **Symptom.** Batches over three shards were acknowledged as two of those shards lost their quorum. Their rows in the healthy home shard were readable, and
  were purged. At twice the erasure deadline, 2 to 12 of the values were still in the manifests of running nodes. In the simulation, two shards suffice
  if the home shard is the one that loses its quorum: it keeps the values of the healthy participant.
- **Cause.** The home shard's pending record holds the whole request until `Finish`, which needs every participant's resolution and the home shard's quorum.
  A write is acknowledged before that, and no purge reaches the record. [An earlier fix](prepared-write-delays-erasure.md) left the values of unresolved writes,
  but this write is resolved in the purged shard. The receipt is rightly [not `erased`](unrelated-failure-delays-erasure.md), and the values leave once the quorum returns.
- **Fix.** None, and none was tried.
- **Recommended design.** Once a commit is decided, every shard has prepared its part, so the later steps need only the keys. The `Decide` can then drop the values from the
  pending record, under a new field, so that old entries apply as they did. A retry's comparison with the request must use a hash. A replica that has not
  learned of the `Decide` still keeps the values. To cover that too, the home shard must never log those of other shards, and a new leader must abort an undecided write.
- **Tests.** `TestAcknowledgedWriteWithoutItsParticipantsKeepsNoPurgedValue` and `TestAcknowledgedWriteWithoutItsHomeShardKeepsNoPurgedValue`, expected failures.

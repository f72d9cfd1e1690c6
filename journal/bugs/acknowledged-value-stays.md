# An unfinished cross-shard write keeps its purged values while a shard has no quorum

State: partly fixed

- Group: Erasure and access
- Trigger: The home shard of a cross-shard write loses its quorum as the write is acknowledged, and a row of that write in a healthy shard is purged. With any shard of the write, the same holds for its keys and adds.
- Effect: The value stays on the home shard's replicas that missed the decision, past the erasure deadline; the receipt is not `erased` meanwhile
- Workaround: Restore the quorum

- **Found by** a model tester of erasure, on real processes (5 of 7 runs, control 0 of 1).
- **Symptom.** Batches over three shards were acknowledged as two of those shards lost their quorum. Their rows in the healthy home shard were readable, and
  were purged. At twice the erasure deadline, 2 to 12 of the values were still in the manifests of running nodes. In the simulation, two shards suffice
  if the home shard is the one that loses its quorum: it keeps the values of the healthy participant.
- **Cause.** The home shard's pending record holds the whole request until `Finish`, which needs every participant's resolution and the home shard's quorum.
  A write is acknowledged before that, and no purge reaches the record. [An earlier fix](prepared-write-delays-erasure.md) left the values of unresolved writes,
  but this write is resolved in the purged shard. The receipt is rightly [not `erased`](unrelated-failure-delays-erasure.md), and the values leave once the quorum returns.
- **Fix.** Once a write is decided, every shard has prepared its part, so the later steps need only the keys. From cluster version 4, the `Decide` drops the values
  from the pending record, and keeps their 32-bit hash to tell a retry from a reused ID. That covers the reported case, in which the participants lose their quorum. It was run only in the simulation.
- **Still open.** If the home shard loses its quorum, a replica that has not learned of the `Decide` keeps the values: 2 nodes in the test. It cannot tell whether a new leader
  will need them. The record also keeps the keys, and the deltas and totals of adds. The receipt is rightly not `erased` in all these cases.
- **Left to try.** The home shard logs no value of another shard, and a leader without them aborts an undecided write. Every split and change of leader would then abort such writes. Not built.
- **Tests.** `TestAcknowledgedWriteWithoutItsParticipantsKeepsNoPurgedValue`. `TestAcknowledgedWriteWithoutItsHomeShardKeepsNoPurgedValue` is an expected failure.
- **Cost.** Each replica copies and hashes the request once more; not measured.

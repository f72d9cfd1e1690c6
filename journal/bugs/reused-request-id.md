# A request ID that is reused for another home shard applies again

State: outside the fault model

- **Found by** the maintainers.
- **Symptom.** A caller that sends other operations under a used request ID gets both writes applied if they have different home shards. On one shard,
  the reuse is detected by two 32-bit hashes. The released clients never reuse an ID.
- **Cause.** Only a write's home shard stores its result.
- **The part that is fixed.** The same batch with another `home_position` was applied twice, and so restored a deleted row. A shard now refuses to
  prepare a part under an ID whose commit it stores. The second attempt of a batch always has a part on the first one's home shard, so it gets
  `INVALID_ARGUMENT` for as long as that shard keeps the result.
- **Why the rest needs a global table.** Take two writes with one ID, each within one shard, whose replicas are on different nodes. If no node takes part
  in both, the second write's nodes see exactly what they would see without the first, and must apply it. So any two writes of a client must meet at some node,
  whatever their keys: a table of IDs, partitioned by client at best. Every write would then cross shards, and a healthy shard would refuse writes while that table's shard is down.
- **Why binding does not help.** If the server derives the effective ID from the ID and the write, the two writes have different IDs and both apply, as today.
  If the caller must put a hash of the write into the ID, every existing gRPC caller breaks, and one that reuses a sequence computes a new hash with it.
- **What remains.** Each of two different writes is applied once and acknowledged with its own result. Only the caller's mistake goes unreported.
- **Tests.** `TestRetryWithAnotherHomePositionDoesNotRestoreARow`, and `TestRequestIDIsRefusedWithAnotherHomeShard`, an expected failure.
- **Cost.** One lookup of a result for each `prepare`.

## Second reading

Model-labelled, by reading only. **The argument holds.** The ledger is no table of IDs: it has only the purges, and gets them after their acknowledgement. A synchronous one would be the global table.

# A pending sequence applied again with another ID timestamp

State: fixed

- **Found by** a model tester of deletion.
- **Symptom.** A batch across shards was sent again during its commit, with the same sequence and a new `id.timestamp`. Both committed.
- **Cause.** Only stored results were looked up by sequence. Pending writes were looked up by the whole ID.
- **Fix.** The leader looks pending writes up by client and sequence before it logs a write. It already defers a write whose sequence is in an
  unapplied entry. Applying is unchanged, so old logs replay as before.
- **Test.** `TestPendingSequenceIsRefusedWithAnotherTimestamp`.
- **Cost.** One more binary search per write, in a list that is usually empty. Not measured.

# A request ID that is reused for another home shard applies again

State: open

- **Found by** the maintainers.
- **Symptom.** A caller that sends other operations under a used request ID gets both writes applied if they have different home shards. On one shard,
  the reuse is detected by two 32-bit hashes. The released clients never reuse an ID.
- **Cause.** Only a write's home shard stores its result.
- **Fix.** None yet. Detecting it needs one place per client that every write consults, which would make each write cross shards and depend on that
  place's availability.
- **Test.** `TestRequestIDIsRefusedWithAnotherHomeShard`, an expected failure.
- **Cost.** None.

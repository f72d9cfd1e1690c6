# A purge far above the size limit was accepted

State: fixed

A model tester of deletion purged four values of 4 MiB under a limit of 1 MiB, while the write buffer also held 120,000 small rows. The journal
admitted a second gap: the estimate ignored prepared writes.

**Cause.** The buffer was sampled uniformly by record, so a large value was missed or counted several times. A cross-shard write that had committed
below the cutoff, but was unresolved on the shard, was in neither the buffer nor a table.

**Fix.** The estimate passes over the whole buffer and samples only its lookups, by size, as the usage estimate does. Each replica also reports its
prepared puts in the spans. If those could change the verdict, the check waits for them and measures again. Adding them outright would refuse purges
for writes that abort, or commit above the cutoff.

**Tests.** `TestSizeCountsLargeRowsAmongManySmallOnesInAWriteBuffer` and `TestSizeLimitCountsACommittedWriteThatIsNotYetResolved`.

**Cost.** One pass over the write buffers, if the shards are larger than the limit; not measured. One field in a peer message.

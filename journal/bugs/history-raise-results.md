# After the history is raised, no shard evicts the stored results of writes

State: fixed

**Found by:** a model tester of untried suspicions.

**How it showed:** After `--history` rose from 8 s to 1 h, the results of 256,000 clients stayed in memory after their IDs had expired.

**Cause:** Only the command that advances the GC threshold evicts results, and it was proposed only if the threshold could rise.

**Fix:** It is also proposed once per GC interval while the shard's threshold is above the one that the history asks for. A first version
proposed it every 30 s, which woke idle shards, and a second every five minutes, which was later than in a cluster that always had that
history.

That fix was taken for complete, because its test asked only whether the results had been evicted. The first reproduction, which reads
the heap, still failed: 45 of 58 MiB remained. A heap profile showed two holders of evicted results, neither of which the memory estimate counts:

- The tree keeps the segments of its last checkpoint. Erasure normally forces the next one, but not while the threshold stands still.
  Expired segments now count towards the 4 MiB of changed state that ask for a checkpoint.
- One unexpired record kept the index of its whole group of up to 98,304 clients, in every part of a split. An index is now rebuilt
  once over half of it belongs to removed segments.

The reproduction's heap now falls from 36 to 16 MiB.

**Tests:** `TestResultsExpireAfterTheHistoryIsRaised` in `internal/store`, and `TestExpiryFreesTheIndexAndAsksForACheckpoint` in `internal/shard`.

**Cost:** The entries of a cluster that always had the longer history, and one checkpoint for each 4 MiB of expired results.

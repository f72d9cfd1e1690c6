# After the history is raised, no shard evicts the stored results of writes

State: fixed

**Found by:** a model tester of untried suspicions.

**How it showed:** After `--history` rose from 8 s to 1 h, the results of 256,000 clients stayed in memory after their IDs had expired.

**Cause:** Only the command that advances the GC threshold evicts results, and it was proposed only if the threshold could rise.

**Fix:** It is also proposed once per GC interval while the shard's threshold is above the one that the history asks for. A first version
proposed it every 30 s, which woke idle shards, and a second every five minutes, which was later than in a cluster that always had that
history.

**Test:** `TestResultsExpireAfterTheHistoryIsRaised` in `internal/store`.

**Cost:** None beyond the entries of a cluster that always had the longer history.

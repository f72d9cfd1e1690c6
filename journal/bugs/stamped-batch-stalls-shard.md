# A large batch of timestamp keys stops its shard while batches of adds run beside it

State: fixed

**Found by:** a model tester of the guards between tenants.

**How it showed:** One tenant wrote 100,000 stamped puts across shards, while four writers sent batches of 1,000 adds to other keys. Another tenant's calls on that shard timed out for over a minute.

**Cause:** `PreparedWrite.Overlaps` computed the span of every stamped put above the key that it was asked about. Apply asks once for each add, and reads, preconditions, loads and reservations ask too.

**Fix:** A part has the sorted union of those spans, which `Overlaps` searches. It is derived when the part is prepared, split or read from a checkpoint, and is not stored. The union gives the same
answers, so older logs replay as before.

**Test:** `TestWorkOfAddsDoesNotGrowWithAPreparedPartOfStampedKeys` and `TestPartOverlapsExactlyTheSpansOfItsMutations` in `internal/shard`.

**Cost:** Until it is resolved, a part holds two more keys for each distinct prefix of its stamped puts; not measured.

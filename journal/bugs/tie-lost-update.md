# `if_timestamp` passes against the winner of a tie

State: fixed

- **Found by** a model tester of earlier leads.
- **Symptom.** A client edits a key with the commit timestamp of its own write, which had lost a tie. The edit replaces the winner's value, which that
  client never saw. On five processes, 3 of 137 edits did so. The simulation had such ties in many seeds, and its checker allowed them.
- **Cause.** Versions are ordered by timestamp and request ID, but a precondition names only the timestamp. A cross-shard write takes its timestamp
  from its home shard's log, so another log could give the same key the same one.
- **Fix.** Ties on one key are prevented. Only a write that is prepared on a key can tie there. It now commits at a timestamp whose residue modulo
  4,096 follows from its request ID, and each part reserves that residue on its keys. A write of one shard that lands on it gets `CONFLICT`; a `prepare` or
  `decide` that needs it aborts its write. Both are retried. The home shard's own part reserves nothing, so after a split of that shard the
  `decide` is void and the write is prepared again. The new fields are absent in older entries, which apply as before. The rule for range deletes is unchanged.
  A tie that an earlier release has stored stays until its key is written again.
- **Rejected.** Failing every precondition on a tied key: a reader gets the same timestamp again, and would fail for ever. Rewriting the winner with a
  new timestamp would carry it past a purge's cutoff. A field for the request ID helps only new programs. Even timestamps for writes of one shard and odd
  residues for the others need a new layout of entries. Delaying a `prepare` instead of aborting it can deadlock across two shards.
- **Tests.** `TestEditFailsAfterAConcurrentWriteHasReplacedItsWrite`, `TestConcurrentWritesOfOneKeyHaveDistinctTimestamps` (1,295 timestamps for 1,500 writes
  before), `TestKeysThatASplitTakesFromTheHomeShardAreReserved` and `internal/shard/testdata/reservations.txt`. The simulation now fails on any such tie. It also
  passed 800 seeds with a modulus of 8, which makes collisions common. On five processes, none of 6,749 edits in three runs lost an update.
- **Cost.** An entry holds one `decide` of a write with mutations, and that moves the shard's timestamp ahead by up to 4 µs. With `n` unfinished cross-shard writes of a key, another
  write of it is retried with a probability of about `n` / 4,096. With every message crossing shards (`workload run --profile ingest --cross-shard-share 1
  --rate 30000`, three alternating runs on a loaded machine), server CPU rose from 54–56 to 58–61 µs per row.
  The median latency stayed near 30 ms; the 99th percentile was 52–75 ms before and 39–164 ms after.

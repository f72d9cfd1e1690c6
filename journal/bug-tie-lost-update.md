# `if_timestamp` passes against the winner of a tie

State: open

- **Found by** a model tester of earlier leads.
- **Symptom.** A client edits a key with the commit timestamp of its own write, which had lost a tie. The edit replaces the winner's value, which that
  client never saw. A timestamp from a read is safe.
- **Cause.** Versions are ordered by timestamp and request ID, but a precondition names only the timestamp.
- **Fix.** Not built, because it changes the log's format. Failing every precondition on a tied key was rejected: a reader gets the same timestamp
  again, and would fail for ever. Rewriting the winner with a new timestamp would carry it past a purge's cutoff. A field for the request ID helps
  only new programs. What remains is to prevent ties on one key: give writes in one shard even timestamps, give each cross-shard commit an odd residue
  derived from its request ID, and let a participant delay a part whose residue equals that of a prepared part with a common key. Commands of an entry
  have consecutive timestamps today, so this needs a new entry format.
- **Test.** `TestEditFailsAfterItsWriteLostATie`, an expected failure.
- **Cost.** None so far.

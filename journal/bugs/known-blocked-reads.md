# Reads of a healthy shard fail while the home shard of a write across both has no quorum

State: unfixable

- Group: Outages and crashes
- Trigger: A shard loses its quorum during a write that also covers another
- Effect: Latest reads of those keys wait on the healthy shard
- Workaround: Read at an earlier timestamp

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it on real
processes.

**How it showed:** A range delete over two shards was in flight when its home shard lost its quorum. Latest reads of its span on the other
shard timed out; other keys were served.

**Cause:** A prepared part blocks the reads of its keys until the home shard answers.

**Why there is no fix:** The participant has the same state whether the home shard logged a commit, an abort or nothing. Returning the rows
is wrong in the first case, since a read of the home shard may already have shown the purge, and omitting them is wrong in the second.
Ending the part by a timeout would break atomicity.

**Test:** `TestHealthyShardIsReadableWhileThePurgesHomeShardHasNoQuorum` in `internal/simulation`.

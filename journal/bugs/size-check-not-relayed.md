# The size check of a purge uses no relay

State: fixed

**Found by:** a model tester of the siblings of earlier bugs.

**How it showed:** The leader of a purge's home shard could not reach the voters of its second shard. Puts across both were relayed, but the purge
failed with "measure the purge" for the 61 s of the test.

**Cause:** `measurePart` calls the shard's voters directly. Only the coordinator's calls can go through a peer outside the shard.

**Fix:** The measurement goes through the same kind of relay as the coordinator's calls. A relay of an earlier release ignores the new field, and
refuses for lack of the shard.

**Test:** `TestSizeCheckOfAPurgeUsesARelay` in `internal/simulation`.

**Cost:** One field in a peer message.

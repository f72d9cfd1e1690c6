# The size check of a purge uses no relay

State: open

**Found by:** a model tester of the siblings of earlier bugs.

**How it showed:** The leader of a purge's home shard could not reach the voters of its second shard. Puts across both were relayed, but the purge
failed with "measure the purge" for the 61 s of the test.

**Cause:** `measurePart` calls the shard's voters directly. Only the coordinator's calls can go through a peer outside the shard.

**Fix:** None was tried. The measurement could be a shard call of the coordinator. A shorter retention policy has the same check.

**Test:** The expected failure `TestSizeCheckOfAPurgeUsesARelay` in `internal/simulation`.

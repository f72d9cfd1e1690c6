# A base of a healthy shard waits for its unresolved writes

State: open

**Found by:** a model tester of the backups, by reading.

**How it showed:** While another shard is unavailable, a shard with an unresolved write gets no new base for any of its keys. Its change files continue the earlier base, if it has one.

**Cause:** `addPage` waits until the whole rest of the shard is readable at the base's timestamp.

**Fix:** Not attempted. The planner would have to request the spans between the unresolved keys, which only the replicas know, and each would be a run of the catalog.

**Test:** `TestUnresolvedWriteDelaysOnlyTheBaseOfItsKeys` in `internal/simulation` is expected to fail.

**Cost:** None.

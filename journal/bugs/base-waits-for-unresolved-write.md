# A base of a healthy shard waits for its unresolved writes

State: partly fixed

- Group: Outages and crashes
- Trigger: A shard has over 256 unresolved keys or spans, because their home shard is unavailable
- Effect: The keys between them get no new base
- Workaround: Restore the other shard's quorum. Change files continue the earlier base.

**Found by:** a model tester of the backups, by reading.

**How it showed:** While another shard was unavailable, a shard with an unresolved write got no new base for any of its keys. Its change files continued the earlier base, if it had one.

**Cause:** `addPage` waits until the whole rest of the run is readable at the base's timestamp, and a run was the rest of the shard.

**Fix:** The replica narrows a run to the first span without a write that has been unresolved for 5 s. The planner continues after it, and the skipped keys stay due.

**What is left:** Above 256 unresolved spans in one shard, the keys between the first and the last get no new base, because each gap would be a run of the catalog.
A run that can have holes needs a new format.

**Tests:** `TestUnresolvedWriteDelaysOnlyTheBaseOfItsKeys` in `internal/simulation`. The last check of `TestLargeUnresolvedWriteDelaysOnlyTheBaseOfItsKeys` is expected to fail.

**Cost:** While writes are unresolved, a shard's base has up to 257 runs.

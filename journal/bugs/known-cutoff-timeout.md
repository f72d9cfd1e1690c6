# Purges fail with CUTOFF_TIMEOUT during a pause that puts outlast

State: unfixable

- Group: Outages and crashes
- Trigger: A shard has no quorum or is overloaded as a purge begins
- Effect: The purge fails with `CUTOFF_TIMEOUT`, and removes nothing
- Workaround: Repeat it

**Found by:** the project's own review; the manual or the journal admitted it, and a model tester of the clients' record showed it on real
processes.

**How it showed:** While all nodes were paused for a second, 240 of 800 purges failed and no put did. None that began after the pause
failed.

**Cause:** A default cutoff must be fixed within 250 ms of the call, and that needs a quorum.

**Why there is no fix:** A cutoff that is fixed after the pause covers rows that were written after the purge began. One that is taken from
the caller's clock can miss rows that were acknowledged before. Only the refusal keeps both promises, and it removes nothing.

**Test:** `TestPurgeOutlastsAPauseThatAPutOutlasts` in `internal/simulation`.

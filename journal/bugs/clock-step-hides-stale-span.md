# While timestamps are ahead of the clocks, an unavailable shard does not count as stale

State: fixed

**Found by:** a model developer, while fixing [the restore point after a step](clock-step-freezes-restore-point.md). It is shown only in the simulation.

**How it showed:** All clocks were 10 minutes ahead, and were corrected. One shard was then unavailable for 35 s, while the other took a write. The
repository listed no stale span, so a default restore would select the unavailable shard's end, and omit that write without a refusal.

**Cause:** Staleness is a difference of over 30 s between timestamps. Until the clocks reach them, those rose by only 1 ns for each entry.

**Fix:** A shard that is ahead advances by 1 µs in each round of change files. Once the coverage of all keys has not followed for 30 s of monotonic time,
it advances by that time, as it would under right clocks. This needs no directory. A new leader of the shard counts the 30 s anew.

**Test:** `TestSpanOfAnUnavailableShardIsStaleWhileTimestampsAreAhead`, `TestSpanIsStaleWithoutTheDirectoryWhileTimestampsAreAhead` and
`TestTimestampsThatAreAheadStopRisingOnceAllSpansAreCovered` in `internal/simulation`.

**Cost:** Timestamps stay ahead for longer, by each such stall and one round. Meanwhile, an idle shard logs one entry for each round, as under right clocks.

# While timestamps are ahead of the clocks, an unavailable shard does not count as stale

State: open

**Found by:** a model developer, while fixing [the restore point after a step](clock-step-freezes-restore-point.md). It is shown only in the simulation.

**How it showed:** All clocks were 10 minutes ahead, and were corrected. One shard was then unavailable for 35 s, while the other took a write. The
repository listed no stale span, so a default restore would select the unavailable shard's end, and omit that write without a refusal.

**Cause:** Staleness is a difference of over 30 s between timestamps. Until the clocks reach them, those rise by only 1 ns for each entry.

**Fix:** None was built. Advancing the available shards at half speed would reveal the span after a minute, but doubles the time for which timestamps stay ahead.
A complete fix stores the elapsed time in each change file, which changes the repository's format.

**Test:** The expected failure `TestSpanOfAnUnavailableShardIsStaleWhileTimestampsAreAhead` in `internal/simulation`.

**Cost:** None.

# Steady consumers of a backlog are evicted, and repeat the same rows

State: open

**Found by:** a model tester of the public interfaces.

**How it showed:** Thirty consumers read a backlog of 24 MB at 1 MB/s each, from five nodes of 256 MiB. One alone needs 27 s. After a minute nearly
all were unfinished, and the slowest had received each of its rows four times.

**Cause:** `evictStalledFeeds` judges a consumer by the time of one whole response, which may be 1 s, or 30 ms once the budget is full. A catch-up
resolves few timestamps, so the client resumes before the same rows and fills the budget again.

**Fix:** None was tried. A node under pressure could drop a feed's queue and rewind its cursors, or send smaller pages, instead of ending it.

**Test:** The expected failure `TestSteadyConsumersFinishACatchUpWithFewRepeats` in `internal/simulation`.

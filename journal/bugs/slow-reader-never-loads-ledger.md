# A reader with slow requests never finished loading the ledger of a running writer

State: partly fixed

- Group: Outages and crashes
- Trigger: The writer runs, and each request of the restoring cluster to the repository takes about 2 s or more
- Effect: It loads the ledger, but [cannot take it over](slow-take-over-never-fences.md)
- Workaround: Stop the writer first

**Found by:** a model tester of the fix of [slow-calls-delay-ledger](slow-calls-delay-ledger.md), which extended it to idle writers. Release 0.12.0 has it under frequent purges.

**How it showed:** Each request of a second cluster to the repository took 2.1 s. `backup list` there had not returned after 120 s, in two of two runs.

**Cause:** A load read the segments above `head` one at a time until one was missing, and the writer added one every 2 s. Its next checkpoint made the reader start again.

**Fix:** Above `head`, each round reads twice as many segments as the last, concurrently, and applies them up to the first that is missing.
Stopping just above `head` would be unsafe: it is only a lower bound, which a delayed writer can lower.

**What is left:** The load finishes, but a take-over by such a reader [never fences the writer](slow-take-over-never-fences.md). No fix was attempted.

**Test:** `TestLoadFinishesIfTheWriterAppendsDuringEachRoundTrip` in `internal/backup/repository`, which failed before the fix. The reproduction answered in 23 s, with an idle writer and with a purge each second.
`TestSlowTakeOverFencesAnIdleRunningWriter` in `internal/simulation` is expected to fail.

**Cost:** None if `head` is current. Otherwise up to as many further requests as there are segments above it, plus one.

# The first run of a purge by key commits after the refusal of its rerun

State: partly fixed

**Found by:** a model tester of the fixes for merges, whose record of requests had a receipt for a purge that every answer had refused.

**How it showed:** A purge by key timed out, its key was put again, and the rerun was refused because the first run "has removed nothing". In 96 of 564
such refusals, with timeouts below 16 ms, the first run committed at about that time and removed the newer row. Its caller had got an unknown outcome.

**Cause:** The rerun cancels only the request ID in the claim. The first run's write has another ID, takes the claim over, and is not
[verified](known-key-purge-rerun.md). A preview cancels nothing.

**Fix:** The refusal now speaks only of the rerun, and says that the first run may still commit. It does not end that run. Listing the refused
run in the claim is not enough, by reading: its client then releases the claim. Left to try: a field of the claim that a refusal sets, and that
makes every later request a verified write.

**Test:** `TestRefusedRerunOfPointDeletesEndsTheFirstRun` in `internal/simulation` checks the message, and expects the row's survival to fail.

**Cost:** None.

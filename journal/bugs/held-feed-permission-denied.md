# Another user's hold turns a feed's history error into a denial

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** A consumer resumed from before `--history`, in a span under a legal hold. It got `PERMISSION_DENIED` instead of
`BELOW_GC_THRESHOLD`, so it stopped instead of rebuilding its copy, which kept purged rows.

**Cause:** A feed checks its start with a read. The guard of reads refuses what only another's hold keeps readable, before the feed's own check of the
history can run.

**Fix:** That refusal carries the start of the history as its timestamp, and a feed converts it to the error that it gives without a hold. A user who
may not read the span is still denied.

**Test:** `TestFeedThatPrecedesTheHistoryFailsAlikeUnderAnotherUsersHold` in `internal/simulation`.

**Cost:** None.

# A live undo did not wait for the change files if a base followed the purge

State: fixed

**Found by:** a model tester that checks recorded requests.

**How it showed:** After a purge and `backup create`, `backup restore --live --undo NAME` was refused at once. With the `--allow-stale` that the error advised, it omitted the last puts before the purge.

**Cause:** [The wait](live-undo-precedes-change-files.md) ended once the newest covered time was late enough. A later base satisfies that, but covers no earlier time.

**Fix:** The wait considers only the periods that start at or before the restored time. It ends early for a gap that the change files have passed by over 30 s.

**Test:** `TestLiveUndoWaitsForTheChangeFilesBeforeALaterBase` in `internal/simulation`; `TestCoverageIsPendingUntilChangeFilesReachOrFarExceedATimestamp` in `internal/backup/repository`.

**Cost:** A time in a recent, permanent gap before a base is refused after up to 30 s instead of at once.

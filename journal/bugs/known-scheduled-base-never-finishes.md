# A scheduled base that outlasts `--history` never finishes

State: fixed

**Found by:** the simulation, in 4 of 700 seeds, and then a model tester on real processes.

**How it showed:** With `--history 3s` and `--backup-rate 4MiB`, 48 MB had no restorable time after 130 s. The simulation had avoided the case with a
longer history.

**Cause:** A run reads up to 256 pages at one timestamp, and was discarded when that left the history. Only a base without a schedule takes a hold.

**Fix:** Under a schedule, change files connect runs of different times. So a run whose timestamp leaves the history ends with the pages that it
has, and one whose timestamp has left it before the first page takes its replica's newest. A hold for every such base was rejected, because it would
delay every tenant's erasure.

That fixed the processes, but 8 of the 121 slow seeds with a short history among 2,000 still failed, as many as before. There the change files
themselves keep leaving gaps, so the runs never share a time. If gaps follow both a requested base of a span and its replacement, the request is now
served as without a schedule: at one timestamp, under the hold. All 309 such seeds among 5,000 then passed, and the simulation's exemption is removed.

**Test:** `TestScheduledBaseThatOutlastsTheHistoryFinishesWithoutAHold`, `TestRequestedBaseFinishesAlthoughTheChangeFilesKeepLeavingGaps` and
`TestBackupSeeds` in `internal/simulation`.

**Cost:** More and shorter runs in such a base; not measured. After two gaps during one request, all spans get another base, and its hold delays erasure.

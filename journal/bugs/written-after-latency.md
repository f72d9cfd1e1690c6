# A scan with written_after pays for point-deleted rows every time

State: fixed

**Found by:** a model tester of storage.

**How it showed:** Behind 500,000 point deletes it took 90 ms each time, against 0.3 ms without the option.

**Cause:** Such a scan neither used nor recorded a span summary.

**Fix:** It filters a usable summary's rows by timestamp, and records summaries that name its bound and serve only scans with that bound or
a later one. Recording a complete summary instead would read the old blocks that the option exists to skip. The reproduction's medians were
0.7 and 0.6 ms.

**Test:** `TestScanWithWrittenAfterPaysForPointDeletesOnce` in `internal/lsm`; the model test compares the rows.

**Cost:** These summaries share the space of those for historical reads; not measured.

# `import --undo` marked a purge that covered no row of the file

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.12.0 has it too.

**How it showed:** All rows of the file were in the purge's span, but above its cutoff. The import loaded none, and the purge became `undone`, which left no proof of its erasure, in two of two runs.

**Cause:** The import compared only the keys.

**Fix:** It also compares each row's origin with the cutoff, as `purge undo` does. A row of unknown age counts as covered. So does any row in the span of a current policy, which would remove it later.

**Test:** `TestImportMarksNoPurgeWhoseCutoffPrecedesItsRows` in `internal/cli`.

**Cost:** Until a target is marked, each row in its spans is compared with its purges.

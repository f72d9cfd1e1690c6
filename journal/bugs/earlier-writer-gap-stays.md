# A change file that was missing at a take-over counts as missing after it has returned

State: fixed

**Found by:** a model tester of the fixes for the backup repository and take-overs.

**How it showed:** A cluster took over with `--allow-stale` while one change file was absent, and the file was then put back. `backup verify` still said
that it did not exist, and a restore of a later time of its writer was refused. A gap that 0.9.0 had stored before a take-over did the same.

**Cause:** Readers looked for missing files only in the current writer's streams, but reported the gaps of all.

**Fix:** They look for the files of every gap. Only the files after a stream's last known one are limited to the current writer.

**Test:** `TestChangeFileThatWasMissingAtATakeOverIsAddedOnceItReappears` in `internal/backup/repository`.

**Cost:** One listing for each gap of an earlier writer, until that expires; not measured.

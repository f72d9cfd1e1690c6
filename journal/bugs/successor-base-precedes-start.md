# After a recovery, the repository listed a time that could not be restored

State: fixed

**Found by:** a model developer, who ran `TestBackupSeeds` on 400 seeds. One of 640 shows it. It was not run on real processes.

**How it showed:** The coverage had a period of the successor 21 s before its start. A restore of that time was refused with "the repository has no base".

**Cause:** A successor's timestamps can start ahead of its clocks. Its first status raises `requested_timestamp` to that start, but its first plan came earlier, and gave the bases that were due the clock's time.
That time belongs to the predecessor. The catalog ignored a writer's files above its term, but not its bases below it.

**Fix:** A successor plans no base before that status is stored. Readers ignore a base at or below the start of its writer, which repairs the repositories that have one.

**Test:** `TestSuccessorWritesNoBaseBelowItsStart` in `internal/simulation`, and `TestBaseBelowTheStartOfItsWriterIsIgnored` in `internal/backup/repository`.

**Cost:** A successor's first bases start up to one round of 2 s later. The format is unchanged.

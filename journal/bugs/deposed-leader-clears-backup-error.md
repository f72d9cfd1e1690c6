# A former leader of the directory clears the error in the status of backups

State: fixed

**Found by:** a model developer, through a test that failed after an unrelated change of timing.

**How it showed:** The directory's leader could not reach the repository, and handed over. When its call ended 10 s later, the status had no error for one round, although that node still could not write.

**Cause:** The ledger's writer published the result of its round without checking that its node still led.

**Fix:** Only the directory's leader publishes the status.

**Test:** `TestBackupsContinueWhileOneLeaderCannotWriteToTheRepository` in `internal/simulation`.

**Cost:** None.

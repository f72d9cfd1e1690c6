# An expired stream returns to the catalog, and is then reported missing

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** After restarts and `--keep`, `backup verify` and the default restore failed on an intact repository. After a checkpoint, `verify`
failed for good.

**Cause:** A segment removed the stream from the catalog before its files were deleted. A listing in between added it as a new one, and only listed
files could expire.

**Fix:** The files of an unknown stream at or below the ledger's cutoff are ignored. Each pass also expires the runs that end at or below its cutoff,
whether or not their files are listed, which repairs the catalogs of 0.9.0.

**Test:** `TestExpiredStreamStaysOutOfTheCatalogWhileItsFilesRemain` and `TestAbsentFilesLeaveTheCatalogOnlyAtTheirCutoff` in
`internal/backup/repository`.

**Cost:** The field of [the first file's fix](first-change-file-missing.md). Before cluster version 4, such a stream can still return until the next
pass.

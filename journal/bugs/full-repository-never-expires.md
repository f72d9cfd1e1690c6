# A full repository never expires a file again

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** On a full volume, files outlasted `--keep`, and the backups never resumed.

**Cause:** A pass deleted only after a segment had its expiries, and a segment needs space.

**Fix:** If even the first append after loading the ledger fails, the writer reads the time, the attachment and the ledger again, in that order. If it
is still the writer, it deletes the expired files, but no unpublished base. Later passes remove their runs from the catalog, and only those change the
receipts.

**Test:** `TestFullRepositoryExpiresItsFilesAndResumes` in `internal/simulation`.

**Cost:** Until those passes, `backup list` shows times whose files are gone, and `backup verify` reports the files.

# The backups' ledger stops while the directory is unavailable

State: open

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A purge that commits during an outage of the directory does not reach the repository's ledger until the outage ends. `backup
verify` cannot notice the loss of the change files of that time either.

**Cause:** The ledger's only writer [depends on the directory](../backup-outages.md).

**Fix:** None was tried. It needs a writer that works without the directory.

**Test:** The expected failure `TestLedgerGetsAPurgeWhileTheDirectoryIsUnavailable` in `internal/simulation`.

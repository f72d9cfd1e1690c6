# The backups' ledger stops while the directory is unavailable

State: open

- Group: Outages and crashes
- Trigger: The directory is unavailable
- Effect: The backups' ledger stops, and `backup verify` cannot tell that later change files are missing
- Workaround: Restore its quorum

**Found by:** the project's own review; the journal admitted it.

**How it showed:** A purge that commits during an outage of the directory does not reach the repository's ledger until the outage ends. `backup
verify` cannot notice the loss of the change files of that time either.

**Cause:** The ledger's only writer [depends on the directory](../backup-outages.md).

**Fix:** None was built. A writer without the directory lacks two things, by reading. It cannot store its append token, so [a copy of the cluster](cloned-cluster-writes-repository.md) could append unnoticed.
And it cannot read the current legal holds, so the ledger could get a purge without the hold that preceded it, and a restore would then drop held rows. Meanwhile a default restore is refused once the ledger is 30 s behind the rows.

**Test:** The expected failure `TestLedgerGetsAPurgeWhileTheDirectoryIsUnavailable` in `internal/simulation`.

# After a lossy recovery, the import of a predecessor's export dropped rows that no deletion covered

State: fixed

**Found by:** a model tester of the clients and of import.

**How it showed:** A recovery gave up a purge and the writes around it. The operator repeated the purge with its cutoff, and imported two exports of that time. A message from after the purge
was counted `purged`, and a setting kept the older export's value, with exit code 0, in three of three runs.

**Cause:** The as-of time of a predecessor's export was at most the plan's start timestamp, because that cluster may have run on. That timestamp is the end of the surviving logs, and not the time of the recovery.
Every later origin was lowered to it, so all given-up rows tied, below the purge's cutoff.

**Fix:** The import no longer guesses. It refuses an export that is newer than that timestamp before it loads anything, and prints the export's time for `--exported-at`. Only the operator knows whether that precedes the recovery.
An export logs its hold after its timestamp, so by reading a recovery that keeps those logs causes no refusal.

Two designs were rejected by reading. Raising the start timestamp to the members' clocks also moves the start of the successor's change files, and helps no cluster that is already recovered.
Origins above the as-of time would let a load replace a later put.

**Test:** `TestImportOfAPredecessorsExportsReturnsTheGivenUpWrites` in `internal/cli`, which failed before the fix. A copy of the reproduction that follows the error's advice returned both rows.
`TestImportOfAPredecessorsExportAppliesTheDeletionsOfBothClusters` now expects the refusal for a cluster that ran on, and the same result as before with the recovery's time.

**Cost:** Such an import needs `--exported-at`, and one command for each export time.

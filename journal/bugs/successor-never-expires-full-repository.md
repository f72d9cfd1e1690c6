# After `recover`, a full repository never expires a file, so it stays full and keeps purged rows

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With `--keep 40s` and a full bucket, the base with a purged row remained 120 s after the purge, and the successor had no backups.

**Cause:** Only a round of the ledger started the expiry without an append, and no round precedes the take-over's segment. That expiry also required the cluster itself to be the writer.

**Fix:** A failed take-over starts it too, and it accepts a predecessor as the writer. It waits until the successor has [the ledger's `--keep`](recovery-reverts-backup-keep.md).

**Test:** `TestSuccessorExpiresTheFilesOfAFullRepositoryAndTakesItOver` in `internal/simulation`.

**Cost:** None.

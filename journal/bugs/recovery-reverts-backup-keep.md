# A successor applies an earlier, shorter `--keep`, and deletes the backups that the ledger's value protects

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** `--keep` was raised from 40 s to 30 days, and a recovery from damaged disks lost that change. Within 10 s the successor had deleted every older file.

**Cause:** The successor took only holds and roles from a ledger that was newer than its directory.

**Fix:** It takes the longer `--keep` in the same step, which precedes every expiry.

**Test:** `TestSuccessorKeepsFilesForTheLongerKeepInTheLedger` in `internal/simulation`.

**Cost:** None. A shortening that the recovery has lost must be repeated, as before.

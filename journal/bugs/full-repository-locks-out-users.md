# A successor whose repository refuses writes serves only the user admin

State: fixed

**Found by:** a model tester of the fixes for holds in recoveries.

**How it showed:** The S3 server refused every `PUT` for its quota. After a power loss, `recover` succeeded and `status` said `AVAILABLE`, but every user except `admin` was refused until the repository was detached.

**Cause:** A successor [waits for the ledger's roles](known-recovery-loses-hold-and-revocation.md). That wait ended with the take-over's segment, although it needs only a read.

**Fix:** The successor merges the holds and roles first, and records that in the directory. The later attempts of the take-over skip the merge, so they undo no new grant or release. `status` warns during the wait.

**Test:** `TestSuccessorServesUsersWhileItsRepositoryRefusesWrites` in `internal/simulation`.

**Cost:** One more write to the directory for each recovery. Not measured.

# A predecessor's later files returned rows that its successor had purged

State: fixed

**Found by:** a model tester of related causes.

**How it showed:** The predecessor ran on while the successor could not reach the repository, and purged. Both kinds of restore returned the rows at the end of the predecessor's period.
A second `recover` before the successor's directory had served also ignored the repository and `--detach-backup`.

**Cause:** The take-over admitted the predecessor's files, and its `ledger_timestamp`, above the successor's start. The purge then preceded the restored time, and the ledger
skipped it. A successor's nodes have no copy of the attachment until its directory answers.

**Fix:** The predecessor's periods and `ledger_timestamp` end below the successor's start. In a repository of 0.9.0, the periods end at the successor's first run.
A recovery's plan names the repository for the next recovery, and `--detach-backup` always applies.

**Test:** `TestPredecessorThatRunsOnDoesNotOutdateAPurgeOfItsSuccessor` and `TestSecondRecoveryKnowsTheRepositoryBeforeTheDirectoryHasServed` in `internal/simulation`.

**Cost:** A field of the recovery's plan; not measured.

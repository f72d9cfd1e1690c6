# An undo marked its purge although the backup repository was unreachable

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** With the repository unmounted, `purge undo` marked the purge `undone`, which is final, loaded no row, and failed after 30 s with `context deadline exceeded`.

**Cause:** A load waits until the ledger has the marks, and no check before the marks tested the ledger. A sync of the ledger was no such test, because an idle round finished it without an append.

**Fix:** A requested sync appends a segment. The dry run of a mark, and the first page of a live restore, wait for one. After 10 s they fail with `PRECONDITION_FAILED` and the ledger's error, [if it has one](slow-repository-refuses-undo.md).
Clients do not repeat that code; the last of their attempts would end with the deadline, and hide the cause. One successful check stands for 2 s on its node, unless the ledger reports a new error, because the undo of a policy checks each purge.
`purge undo`, `import --undo` and `backup restore --live --undo` repeat the check before their first change, since a question or a long file may have outdated it.
An outage that begins later still interrupts the undo. All three then exit with 4, which only `purge undo` did, and the rerun names the cause.

**Test:** `TestUndoChangesNothingDuringARepositoryOutage`, `TestUndoStopsNoPolicyIfTheRepositoryFailsDuringTheQuestion` and `TestImportAndLiveRestoreThatFailAfterAChangeHaveAnUnknownOutcome` in `internal/cli`.

**Cost:** With a repository, an undo appends one segment for each check and for each node that loads, even if nothing is new. A live undo no longer waits out an outage of the ledger that lasts over 10 s.

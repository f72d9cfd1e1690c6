# A take-over fenced a writer that had returned during its question

State: fixed

**Found by:** a model tester of the operator's tools, from an untried lead.

**How it showed:** `backup restore --take-over` passed its watch of a stopped cluster, and asked. That cluster restarted and backed up nine rows. After the answer the command
exited with 0, the running cluster's backups had ended, and every default restore lacked the nine rows. In the same way, a take-over fenced another one that had started since its plan.

**Cause:** Only the dry run checked the writer. Neither the real call nor the fence compared the repository with the one that the dry run had seen.

**Fix:** The dry run returns a `WriterState`: the writer's ID and, unless `--fence-running-writer` is passed, the ledger's sequence and the sum of the change files' sequences.
The real call is refused if the repository has left that state. The restore's record keeps the state, and each attempt at the fence checks it against the ledger that the fence extends.
The fence creates the next segment exclusively, so of two take-overs with one plan only one succeeds. The other is cancelled, and its cluster can restore again.
A successor whose predecessor was fenced during the restore fences nobody. The command exits with 4 if its cluster is fenced by the end of the restore.

A change file that the writer adds between the last listing and the fence, without a segment, does not stop the take-over.

**Test:** `TestTakeOverDoesNotFenceAWriterThatReturnsAfterThePlan`, `TestTakeOverDoesNotFenceAWriterThatAppendsJustBeforeTheFence`, `TestOnlyOneOfTwoPlannedTakeOversSucceeds`
and `TestRecoveredRestoreDoesNotFenceTheClusterThatHasTakenOverFromIt`
in `internal/simulation`, and `TestTakeOverIsRefusedIfTheWriterReturnsDuringTheQuestion` in `internal/cli`.

**Cost:** Two fields of the API, and one of the restore's record from cluster version 6. Below that, only the call checks the state. No further request to the repository.

# An import that failed in an outage left purged rows

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. Its rollback was deleted with those tests.

- **Found by** a model tester of the fix for [purges during an import](import-concurrent-purge.md).
- **Symptom.** The last listing of receipts failed, so the rows of a purge's window stayed, and the resumed import exited with 0.
- **Cause.** The journal of imported rows ends with the process.
- **Fix.** The import waits through the outage for that check. If it is interrupted, or the check fails for another reason, its error says which
  purges to repeat.
- **Test.** `TestImportWaitsThroughAnOutageToCheckItsRows`.
- **Cost.** An import that has written rows outlasts `--timeout` during an outage.

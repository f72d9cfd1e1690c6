# `purge wait --require-empty` reported a read error as rows

State: fixed

- **Found by** a model tester of earlier leads.
- **Symptom.** Without the `read` permission, the command exited with 7 and named an empty key.
- **Cause.** A failed scan returned its error together with a zero row.
- **Fix.** It returns only the error.
- **Test.** `TestRequireEmptyReportsAFailedRead`.
- **Cost.** None.

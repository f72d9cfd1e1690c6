# `CheckPurge` contradicted `Write` for a named batch

State: fixed

- **Found by** model testers of the clients and of deletion.
- **Symptom.** For a named batch with a put, a point delete or a precondition, `CheckPurge` refused the name after the batch had run, and reported
  another batch's run as its own.
- **Cause.** A name identifies the whole batch, but the request carried only its spans.
- **Fix.** The request carries the mutations and the precondition. With them it needs the write's permissions, since the answer can confirm a stored
  value.
- **Test.** `TestCheckPurgeJudgesTheWholeBatch`.
- **Cost.** Two request fields. The check of a named batch sends its values.

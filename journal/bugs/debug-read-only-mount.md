# `debug` commands failed on a read-only mount

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** `debug log`, `debug manifest` and `debug table` could not open their files.
- **Cause.** They opened them for writing.
- **Fix.** They use a read-only file system. The fix comes from the [unreleased work](../../experiments/unreleased-features/README.md).
- **Test.** `TestDebugTableAndManifest`.
- **Cost.** None.

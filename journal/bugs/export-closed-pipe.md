# An export to a closed pipe kept its hold

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** After `export | head -1`, the hold stayed for an hour and delayed erasure.
- **Cause.** SIGPIPE ended the process.
- **Fix.** The command ignores the signal, so the write fails and the hold is released.
- **Test.** `TestInterruptedExports`.
- **Cost.** The command prints an error and exits with 1.

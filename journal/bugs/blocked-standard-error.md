# A blocked standard error stopped the node

State: fixed

- **Found by** a model-labelled review.
- **Symptom.** With standard error on a pipe that nobody read, the node served nothing.
- **Cause.** The event loop wrote log records synchronously.
- **Fix.** Records pass through a queue of 1 MiB. Those that do not fit are dropped, and their count is logged later. The fix comes from the
  [unreleased work](../../experiments/unreleased-features/README.md).
- **Test.** `TestNodeServesWhileItsStandardErrorIsBlocked`.
- **Cost.** A panic or SIGKILL can lose the last queued records.

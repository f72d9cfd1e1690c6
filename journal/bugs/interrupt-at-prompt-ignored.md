# A command that waited for standard input ignored its first signal

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** After one SIGINT at "Remove these rows? [y/N]", the command printed nothing and kept waiting.

**Cause:** The first signal cancels the command's context, which no read of standard input watched.

**Fix:** Every such read ends with the context, so the fix also covers `batch -`, `import -` and `put --stdin`. A question ends as "not confirmed". Only the
workload's checker process still reads to the end, so that an interrupted workload gets its report.

**Test:** `TestFirstSignalEndsAQuestion`.

**Cost:** A goroutine and a copy for each read of standard input; not measured.

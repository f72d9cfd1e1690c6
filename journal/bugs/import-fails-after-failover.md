# An import stopped with an unknown outcome after one leader failure

State: fixed

- **Found by** a model tester of the fix for [late purges](import-late-purge.md), which caused it.
- **Symptom.** An import had run for longer than `--history`, and its shard's leader was paused with a chunk in flight. It exited with 4 and loaded 0 of
  400 rows, although no purge ran (4 of 4 runs).
- **Cause.** The shard records `BELOW_GC_THRESHOLD` under the request ID, but `Retry.RecordFailure` did not count it among the results that hold for every
  attempt. After an unanswered attempt it became `OUTCOME_UNKNOWN`, so the import did not list again and resend. The error also named only `committed_after`.
- **Fix.** It counts. A write gets that code only as a recorded result. The reproduction loads all 400 rows.
- **Test.** `TestFinalErrorIsNotAppliedOnlyIfEveryAttemptWas`. The model test of imports has no faults, so it cannot find this bug.
- **Cost.** None.

# An estimate that found a corrupt block started no rebuild

State: fixed

A model tester of storage flipped a bit on a leader. Every `usage` call then failed, and the node reported nothing. A model tester of suspected bugs
showed the same silence for the size check of a purge.

**Cause.** Both estimates turned the error into `UNAVAILABLE` without reporting it to the store.

**Fix.** Both call `ReportStorageError`, so the replica is rebuilt and another one answers.

**Test.** `TestEstimateThatFindsCorruptionStartsARebuild`.

**Cost.** None.

# A predecessor's session file gave the exit code of an unknown outcome

State: fixed

**Found by:** a model tester. No release has it.

**How it showed:** After `recover`, every command with the old `--session` file exited with 4, although it had sent nothing. A script that repeats unknown outcomes would never end.

**Cause:** The error of a predecessor's token also matches `ErrClusterReplaced`, which otherwise means that a recovery has interrupted a call.

**Fix:** The token of any other cluster gives exit code 5, and the message says to remove the file.

**Test:** `TestSessionFileOfAPredecessorIsAFailedPrecondition` in `internal/cli`.

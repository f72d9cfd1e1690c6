# The undo of a policy did not hold the purges that committed after its plan

State: fixed

**Found by:** a model tester of the record of requests.

**How it showed:** During the prompt of `purge undo POLICY_ID`, the policy purged a further shard. The undo marked that purge, and reached it only after `--history`.
It failed, its rerun exited with 0, and the ten rows never returned, in four of four runs.

**Cause:** The hold covered the planned purges. The list was read again after the policy had stopped, but the hold was not.

**Fix:** If that list has a new purge, a second hold covers the new ones before the first mark. Holding the policy's whole span at once was rejected by reading: a
shard without a purge can have left the oldest purge's time, and the hold would then lose that purge. By reading, `import --undo` loses nothing there, because its rows are in the file.

**Test:** `TestUndoOfAPolicyHoldsThePurgeThatCommitsDuringItsPrompt` in `internal/cli`.

**Cost:** One more hold for such an undo.

# A split or restart during the wait for change files makes an erasure late

State: open

- Group: Erasure and access
- Trigger: The repository fails, a shard is down until shortly before a purge's deadline, and it then splits or its nodes restart
- Effect: That purge is erased up to a minute late
- Workaround: Leave a minute's margin in `--erasure-deadline`

**Found by:** a model tester of the fix of [backup-wait-misses-erasure-deadline](backup-wait-misses-erasure-deadline.md). Release 0.12.0 has it too.

**How it showed:** With `--history 120s --erasure-deadline 160s`, the repository failed, and a purge's shard was down until 48 s before the deadline. One split or restart then left the value readable
12 to 19 s past the deadline, in nine of nine runs. The receipt said `overdue`.

**Cause:** A new replica knows only that its shard served in the minute before its highest timestamp. It finds no deadline to protect, and waits a full minute.

**Fix:** None was built. A split's child could inherit its parent's ranges. A new process would have to store them: assuming that the shard served at any time
would shorten the wait after every long outage, and bring [the gap in the change files](quorum-loss-leaves-backup-gap.md) back.

**Test:** The expected failure `TestErasureMeetsItsDeadlineIfAReplicaStartsDuringTheWaitForChangeFiles` in `internal/simulation`, for the split.

**Cost:** None.

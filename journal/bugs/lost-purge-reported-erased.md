# A purge that a recovery has lost becomes `erased`, while its rows stay readable

State: open

**Found by:** a model tester of the fixes for the backups. Release 0.10.0 has it too.

**How it showed:** Three of four nodes returned to old disks that lacked a named purge of the ledger. The directory had no quorum, but the data shard served again before `recover`.
The successor listed the purge as `committed`, not `given_up`. A rerun with its name and first cutoff said `Already run` and removed nothing. After `recover finish`, `purge wait` exited with 0
and the state was `erased`, while a scan and a restore returned the rows. This happened in 4 of 4 runs, and in 0 of 3 in which the shard did not serve before `recover`.

**Cause:** `recordKeptPurges` takes `KeptThrough` from the log's committed timestamp, which the shard has advanced past the lost purge. `FindGivingUp` then counts the purge as kept, so
`succeedWriter` adds no mark. The [fix for the given-up writes](restore-has-given-up-writes.md) bounds only `resolved_through`.

**Fix:** None tried. If the directory is older than the ledger, the successor could mark `given_up` each purge after the directory's `LedgerTimestamp` whose receipt the directory lacks.
A needless mark costs only a repetition.

**Test:** The expected failure `TestPurgeIsGivenUpIfItsShardHasServedOnOldDisks` in `internal/simulation`. It checks the state after the recovery, from which the other symptoms follow.

**Cost:** None.

# A purge that a recovery had lost became `erased`, while its rows stayed readable

State: fixed

**Found by:** a model tester of the fixes for the backups. Releases 0.10.0 and 0.11.0 have it.

**How it showed:** Three of four nodes returned to old disks that lacked a named purge of the ledger. The directory had no quorum, but the data shard served again before `recover`.
The successor listed the purge as `committed`, not `given_up`. A rerun with its name and first cutoff said `Already run` and removed nothing. After `recover finish`, `purge wait` exited with 0
and the state was `erased`, while a scan and a restore returned the rows. Another model tester saw the same without a repository, when the directory's disks were newer than the shard's.

**Cause:** A plan took `kept_through` from the log's committed timestamp, which the shard had advanced past the lost purge.

**Fix:** Voters that have all returned to old disks need a recovery election, whose winner logs a `rejoin` just above the end of its log. The shard now records the time from there to its next
timestamp as a **log gap**, with the deletes that were prepared then. No purge of the shard can have committed in a gap of its true history, except one of those. So the plan gives up each purge
in a gap, and each prepared one that the shard has not applied since. A shard keeps a gap until the cluster has erased through its end. In a plan, a gap has no keys, so a merge [applies it to both halves](idle-merge-gives-up-purges.md).

Giving up the ledger's purges that an old directory lacks was rejected by argument. It misses a directory that is newer than the shard and a cluster without a repository,
and it gives up kept purges whenever only the directory has lost its end.

**Limits:** It needs cluster version 6. A single voter, or voters that return with their witnesses, as from snapshots of running machines, hold no recovery election.
Without a `recover`, the return [goes unnoticed](old-backup-undetected.md) for purges.

**Tests:** `TestPurgeIsGivenUpIfItsShardHasServedOnOldDisks` and `TestRecoveryGivesUpOnlyThePurgeThatAShardHasLostOnOldDisks` in `internal/simulation`, and `log_gaps_test.go` in `internal/shard`
and `internal/recovery`. On four processes, the purge was `given_up`, and the rerun removed its rows. Nine processes were recovered from disks that had been copied at staggered times under load,
without witnesses. Before the fix, 46 of 7,618 purges that counted as kept had a row, in 7 recoveries. With it, none of 43,504 had, in 31 with four mixes of load.

**Cost:** A field in the shard's metadata and in the plan: 21 bytes for each gap, and 10 bytes for each delete that was prepared. A purge can be `given_up` needlessly if a `recover`
follows a power loss before that time is erased, and the purge's shard has meanwhile merged with one that was idle or down when it committed.

# A recovery from damaged disks loses a legal hold and a revocation

State: partly fixed

- Group: Erasure and access
- Trigger: A recovery from damaged or old disks, if neither a backup ledger nor a member's disk has a recent revocation
- Effect: The revoked user has access again
- Workaround: Attach a repository. Check `role list` at once after `recover`.

**Found by:** a model tester of the known bugs.

**How it showed:** Two of three nodes lost their logs after `hold create` and `role unassign`, which the backups' ledger had. After `recover`, the revoked user read rows, and the held rows were erased.

**Cause:** The successor took only receipts and marks from the ledger, and collected garbage at once.

**Fix:** No data shard's GC threshold advances until `recover finish`, so a lost hold can be created again. If the directory lacks the ledger's last sequence, the successor adds the ledger's legal holds,
and keeps only the permissions that both have. Until then it serves only `admin`. Copying the ledger's roles was rejected, because the directory may have the later revocation.
The first version [ended `read-held`](unfinished-recovery-skips-read-held.md), [let shards merge](merge-erases-lost-hold.md), and [waited for a write to the repository](full-repository-locks-out-users.md).

A node's copy of the directory can also have a revocation that every log has lost. From cluster version 5 the plan has the newest copy of the roles, if a member has lost data or the copies differ,
and the successor's first write stores it if it is newer. That needs no repository.

**What remains:** No ledger and no member's disk has the revocation. The members' disks then equal those of a run without it, in which the user must keep access. The only alternative is to refuse
every user after every recovery, because old disks cannot be recognized. The runbook says to repeat the revocation.

**Test:** `TestSuccessorTakesLostHoldsAndRevocationsFromTheLedger`, `TestSuccessorWithACurrentDirectoryKeepsItsLaterReleasesAndGrants` and
`TestSuccessorKeepsTheRowsOfALostHoldUntilTheRecoveryIsFinished` in `internal/simulation`, with
`TestRecoveryKeepsARevocationThatOnlyCopiesOfTheDirectoryHave`. `TestRecoveryWithoutARepositoryKeepsARevocation` is expected to fail.

**Cost:** Old versions take space until `recover finish`. A successor that cannot read its repository serves only `admin` until it can, or detaches it.
A plan can have a copy of the roles. Not measured.

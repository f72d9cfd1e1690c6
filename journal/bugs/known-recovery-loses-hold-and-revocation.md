# A recovery from damaged disks loses a legal hold and a revocation

State: partly fixed

**Found by:** a model tester of the known bugs.

**How it showed:** Two of three nodes lost their logs after `hold create` and `role unassign`, which the backups' ledger had. After `recover`, the revoked user read rows, and the held rows were erased.

**Cause:** The successor took only receipts and marks from the ledger, and collected garbage at once.

**Fix:** No data shard's GC threshold advances until `recover finish`, so a lost hold can be created again. If the directory lacks the ledger's last sequence, the successor adds the ledger's legal holds,
and keeps only the permissions that both have. Until then it serves only `admin`. Copying the ledger's roles was rejected, because the directory may have the later revocation.
The first version [ended `read-held`](unfinished-recovery-skips-read-held.md), [let shards merge](merge-erases-lost-hold.md), and [waited for a write to the repository](full-repository-locks-out-users.md).

Without a repository, or within seconds of the change, no surviving disk has a lost revocation. That part stays open, and the runbook says to repeat it.

**Test:** `TestSuccessorTakesLostHoldsAndRevocationsFromTheLedger`, `TestSuccessorWithACurrentDirectoryKeepsItsLaterReleasesAndGrants` and
`TestSuccessorKeepsTheRowsOfALostHoldUntilTheRecoveryIsFinished` in `internal/simulation`. `TestRecoveryWithoutARepositoryKeepsARevocation` is expected to fail.

**Cost:** Old versions take space until `recover finish`. A successor that cannot read its repository serves only `admin` until it can, or detaches it. Not measured.

# One wrong clock let an earlier recovery replace a later one

State: fixed

**Found by** a model tester of recovery. A node whose clock was an hour ahead won a first `recover`. A second one, with an old disk, continued
on other nodes. When the first nodes returned, the serving majority discarded its logs: a put was lost, and a purge was undone.
It was a regression of [the epochs](recover-replica-diverges.md).

**Cause.** An epoch is the time in seconds, and every decision between two histories compared epochs.

**Fix.** Each descriptor carries its lineage, as [the architecture](../../docs/internals/architecture.md#restarts-and-old-disks) describes.

- A replica gives up its history only for a lineage that extends its own, or once a quorum of its voters answers from the other history.
  The query names the replica's recovery, so those answers are later than that recovery, whatever the clocks show.
- A descriptor or a message of a conflicting history removes neither a replica nor a child. The same comparison had those two siblings.
- A recovery waits for a clock reference, so one wrong clock causes no conflict. That alone passes the reproduction, but not three equally wrong clocks.
- If the clock is behind the previous epoch, the step is random, up to 2^20. Two recoveries with clocks before 2025 both had epoch 1.
  Equal epochs remain possible by chance, and are not detected: they need an old disk, wrong clocks on most nodes, and the same second or step.

A conflict that no quorum resolves [needs the operator](recovery-conflict-unresolved.md).

**Tests.** `internal/store/lineage_test.go`, and `TestStatusWarnsOfConflictingRecoveries` in `internal/server`. Each store test failed without
its part of the fix. The reproduction passes, and so does a variant with three wrong clocks (one run each).

**Cost.** A descriptor grows by about 7 bytes and a start key for each recovery. A recovery waits while the clocks disagree, when no leader
could serve either. Speed was not measured.

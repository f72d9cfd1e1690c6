# A founder that was restarted just after it became ready needed `recover`

State: fixed

**Found by:** the simulation, and a model tester of the fixes for small clusters, who showed it on real processes and wrote the fix. `b80e273` does not have it.

**How it showed:** A sole founder was stopped just after `/readyz` said 200, and started with a longer `--join`. Its shards waited: in 8 of 8 runs with 30 ms per sync, and 1 of 12 kills without a delay. No data was lost.

**Cause:** A replica reported itself verified before that flag was synced. After the restart it counted as rebooted, which [waits with a longer list](former-sole-voter-serves.md).

**Fix:** A replica reports that it is verified only once the record is synced. Votes and acknowledgements are unchanged. A node that is stopped before it is ready still waits, so the manual's step names that condition.

**First version:** It delayed `Status.IsVerified` itself, which placement and the tests' waits also read. Two scripted tests of `internal/store` then failed, presumably because their schedules
moved by one sync. One showed [a loss of writes](returned-manifest-after-checkpoint.md). The other is not traced, and is [a lead](../untried-leads.md). The fix delays only what operators see.

**A weakened check, undone:** The simulation had been changed to restart a founder only while no sync was pending, which no operator can see. It again restarts it once it is verified.

**Test:** `TestTwoFoundersRecoverFromOneWrongClock` and seed 1258 of the profile `founders` failed with that timing and without the fix. On real processes, 0 of 27 restarts wait.

**Cost:** A node is ready one sync later.

# Purges of 500 short spans took every node to three times its memory

State: fixed

**Found by:** a model tester of the fix for [a neighbor's large purge](neighbor-blocks-large-purge.md), which caused it.

**How it showed:** One caller sent purges of 500 channels, one at a time, to three nodes with `--memory 256MiB`. They peaked at 783 to 897 MiB after about a minute,
in 3 of 3 runs. b80e273 refused most of these purges, and peaked at 233 MiB.

**Cause:** That fix exempted every purge of up to 128 KiB from the budget, and charged it to no user, so that tenants who share a user do not block each other.

**Fix:** Only purges of up to 16 spans are exempt again, and every other one is charged to its user. Above the budget, a purge is refused if the user's charges in its size class and the lower ones
exceed the user's reserve. The classes end at 8, 32 and 128 KiB. A job that fills the budget is therefore refused, and a smaller purge of the same user still passes, up to a bound.
The charges are now totals and a queue, because a scan of all charged purges would be too slow for small ones.

Rejected: one account for all of a user's purges. Without TLS all tenants are one user, so the job above would block another tenant's 17 prefixes.

The same workload on real processes now peaks at 232 MiB, with 349 purges accepted and 4,651 refused (1 run). The neighbor's purge of 17 prefixes still succeeds.

**Tests:** `TestPurgesOfShortSpansStayWithinTheNodesMemory` in `internal/store`, and `TestPurgeChargesCountOneUsersUnexpiredPurgesUpToASizeClass` in `internal/replica`.

**Cost:** Tenants that share a user, and send purges of the same size class, block each other's purges of over 16 spans once the budget is full. A user whose purges shrink from class to class can
exceed the budget by four reserves, which is half of the shard's share, and one purge for each. A new leader starts without charges. `CheckPurge` asks the leaders about every purge of over 16 spans.

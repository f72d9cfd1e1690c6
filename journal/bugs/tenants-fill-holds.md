# Many tenants that exhaust their quotas block the holds of other tenants

State: partly fixed

- Group: Outages and crashes
- Trigger: A user gets its role after other tenants have filled the holds, or over about 600 users may create holds and some fill them
- Effect: That user's holds and exports are refused
- Workaround: Release holds, or create the hold as an administrator

**Found by:** the project's own review of the [quota of holds](hold-quota-exhaustion.md).

**How it showed:** In a test of the quota's check, 16 tenants each created holds until they were refused. Another tenant's first small hold
was then refused too. The last 32 KiB stay reserved for administrators.

**Cause:** All holds share one setting of 256 KiB. Each tenant may take half of what is left, and nothing is reserved for a tenant without holds.

**Fix:** Each user whom the roles let create holds has a reserve of 512 bytes, or an equal part of 64 KiB, which the quotas of the others omit. Tenants could also fill
the 192 KiB for expiring holds, which a backup and an administrator's export need; the last 16 KiB are now kept for those.

**What is left:** A user who gets its role after the setting is full has no room. With over about 600 users, a reserve is smaller than a hold, by calculation.
Both need storage that grows with the users, instead of one setting that every node holds.

**Tests:** `TestTenantsThatExhaustTheirQuotasLeaveRoomForAnothersHold`, and the expected failure `TestTenantThatGetsItsRoleAfterOthersExhaustedTheirQuotasHasRoomForAHold`, in `internal/purge/hold`.

**Cost:** With 128 or more tenants, one alone gets 80 KiB instead of 112, and their expiring holds have 112 KiB beyond their reserves instead of 192.

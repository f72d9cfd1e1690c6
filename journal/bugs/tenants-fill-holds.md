# Many tenants that exhaust their quotas block the holds of other tenants

State: open

**Found by:** the project's own review of the [quota of holds](hold-quota-exhaustion.md).

**How it showed:** In a test of the quota's check, 16 tenants each created holds until they were refused. Another tenant's first small hold
was then refused too. The last 32 KiB stay reserved for administrators.

**Cause:** All holds share one setting of 256 KiB. Each tenant may take half of what is left, and nothing is reserved for a tenant without holds.

**What is left:** No fix was built. Two reserves for small holds were considered. One within the tenants' 224 KiB lets fewer tenants block another's larger hold, and one within
the last 32 KiB takes it from administrators. Both only raise the number of tenants that fill the setting. A fix needs storage that grows with the users, instead of one setting that every node holds.

**Test:** `TestTenantsThatExhaustTheirQuotasLeaveRoomForAnothersHold` in `internal/purge/hold`.

# Idle feeds take the memory of all calls

State: open

**Found by:** a model tester of access and limits.

**How it showed:** Nine tenants that may only read opened idle feeds until each node of 256 MiB refused one. The administrator's import then failed
until feeds ended.

**Cause:** Each stream is charged 16 KiB in the one budget of `callLimiter`, which keeps nothing for the reserved users or for calls that end.

**Fix:** None was tried. Feeds could have a budget of their own, and reserved users could be admitted regardless.

**Test:** The expected failure `TestIdleFeedsOfTenantsLeaveMemoryForALoad` in `internal/server/guard`.

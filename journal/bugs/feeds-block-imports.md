# Idle feeds take the memory of all calls

State: fixed

**Found by:** a model tester of access and limits.

**How it showed:** Nine tenants that may only read opened idle feeds until each node of 256 MiB refused one. The administrator's import then failed
until feeds ended.

**Cause:** Each stream is charged 16 KiB in the one budget of `callLimiter`, which keeps nothing for the reserved users or for calls that end.

**Fix:** The calls that never end have a budget of their own. In both budgets, a reserved user may take a quarter of the limit, whatever the others have.

**Tests:** `call_limiter_test.go` in `internal/server/guard`. On real processes, the import succeeded beside 2,580 feeds.

**Cost:** Calls may take 1/32 of `--memory` more, and those of each reserved user another 1/64.

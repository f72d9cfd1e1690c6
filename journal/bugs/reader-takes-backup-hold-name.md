# A tenant stops the cluster's backup by taking the name of its hold

State: fixed

**Found by:** a model tester of the guards between tenants.

**How it showed:** A user with `read` on one prefix created a hold named `tidemark-backup`. A base that outlasted `--history` then never finished.

**Cause:** The base's hold had a fixed name, in the same namespace as the users' holds.

**Fix:** Each new hold of a base has a random suffix, and a writer finds its predecessor's by pattern, span and owner. Reserving the name was rejected,
because users may already own it. So was a suffix that stays the same, because a receipt shows tenants the names of the holds that delay it.

**Test:** `TestBaseFinishesAlthoughATenantTakesTheNamesOfItsHolds` in `internal/simulation`.

**Cost:** None.

# After a `recover`, a Go client whose user lost `monitor` accepted no further route

State: fixed

**Found by:** a model tester of the clients, after a lead from reading.

**How it showed:** The cluster had been recovered once. A user lost the role `monitor`, and a shard split. That user's running client failed every scan across the new bound.

**Cause:** A regression of [hiding lineages from tenants](lineage-reveals-keys.md). The client had cached a route with a lineage, and ranked every route without one below it.

**Fix:** In a client's cache, a route without a lineage replaces any of a lower generation. A route with a lineage still replaces one without. The nodes' caches are unchanged.

**Test:** `TestRouteWithoutALineageReplacesOneOfALowerGeneration`. The reproduction passes.

**Cost:** If a route that a recovery gave up has the higher generation, a node that missed the recovery can misdirect a client until its next true route.

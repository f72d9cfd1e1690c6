# A tenant at its rate limit fires the alert for overload

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** Four writers under a rate limit made `TidemarkOverloaded` fire on a nearly idle cluster, and its runbook section advises more
nodes.

**Cause:** A refusal by a rate limit has the code `OVERLOADED`, and `tidemark_request_errors_total` counted it under that code.

**Fix:** Such refusals count under the code `rate_limited`, which also separates them in the dashboard. The API is unchanged.

**Test:** `TestRefusalOfARateLimitDoesNotCountAsOverloaded` in `internal/server/metrics`.

**Cost:** A query for `code="overloaded"` no longer includes those refusals.

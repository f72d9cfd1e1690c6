# Several endpoints that are cut off from their peers use up a Python call's timeout

State: fixed

**Found by:** a model tester of the Python client's fixes. Only the name of its report survived, so this case is a reconstruction.

**How it showed:** Three of seven nodes were cut off from their peers, but not from the client. A put with `timeout=15` that tried those three first raised
`OutcomeUnknownError`. The last release's client succeeded after 12 s. By calculation, the default `timeout` fails with five such endpoints in a row.

**Cause:** A regression of [the fix for slow calls](python-slow-call-repeated.md). Such a node answers [the probe](python-silent-endpoints.md) from its memory,
so from the third attempt on it holds the call for its own limit of 10 s instead of 4 s.

**Fix:** `GetRoutes` reports `is_isolated` if the node reaches only a minority of its peers. Such an endpoint gets an attempt of 4 s, and a long one only when the
call returns to it, because it may still reach the shard.

**Failed:** The first version judged only by heartbeats. On real processes the isolated nodes had no replicas, and so no peers. Such a node now judges by its last
report to the directory.

**Rejected:** `GetTimestamp` as the probe needs a quorum, but raises floors, can start elections, and is denied to a user who may only write. A round of short attempts
on all endpoints brings back the bug of slow calls.

**Test:** `test_call_outlasts_isolated_endpoints`, and `TestNodeReportsThatItIsIsolated` in `internal/cli`. With seven processes behind proxies, the put succeeds after 12 s.

**Cost:** A new field in the API. A node of an earlier release still holds the call for 10 s, and so does one that shares its shards mostly with other isolated nodes.
A slow call loses 4 s for each endpoint that reports isolation.

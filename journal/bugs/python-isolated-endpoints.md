# Several endpoints that are cut off from their peers use up a Python call's timeout

State: open

**Found by:** a model tester of the Python client's fixes. Only the name of its report survived, so this case is a reconstruction.

**How it showed:** Three of seven nodes were cut off from their peers, but not from the client. A put with `timeout=15` that tried those three first raised
`OutcomeUnknownError`. The last release's client succeeded after 12 s. By calculation, the default `timeout` fails with five such endpoints in a row.

**Cause:** A regression of [the fix for slow calls](python-slow-call-repeated.md). Such a node answers [the probe](python-silent-endpoints.md) from its memory,
so from the third attempt on it holds the call for its own limit of 10 s instead of 4 s.

**Fix:** None. These were considered, and not built:

- `GetTimestamp` as the probe needs a quorum, but raises floors and can start elections. Like any read, it is denied to a user who may only write.
- A round of short attempts before the first long one brings back the bug of slow calls.

A node would have to report whether it reaches the request's shards.

**Test:** `test_call_outlasts_isolated_endpoints` is expected to fail.

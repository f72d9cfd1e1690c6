# A Python call failed on a link with a round trip of over 4 s

State: fixed

**Found by:** a model tester of the Python client's fixes. Only the name of its report survived, so this case is a reconstruction.

**How it showed:** With five endpoints behind proxies that add 5 s to a round trip, a `get` failed after 30 s. The last release's client needed 25 s.

**Cause:** A regression of [the probe](python-silent-endpoints.md). Each probe was cancelled after 4 s, and that limit grew only after a round of the endpoints.
The test missed it, because its probes took a tenth of the time of a call.

**Fix:** A probe stays open while the next endpoints get theirs, 4 s apart. The first endpoint that answers gets the long attempt.

**Test:** `test_call_outlasts_slow_probes`. In the reproduction, the `get` returns after 18 s. A link with low bandwidth was not tested again.

**Cost:** None beyond the probe's round trip, which limits the default `timeout` to round trips below 11 s.

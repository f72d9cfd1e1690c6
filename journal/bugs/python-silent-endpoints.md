# Four silent endpoints in a row used up a Python call's timeout

State: fixed

**Found by:** a model tester of the clients' fixes.

**How it showed:** With four of nine nodes paused, 4 of 45 puts failed after 30 s, although every shard had all its replicas.

**Cause:** A regression of [the fix for slow calls](python-slow-call-repeated.md). The timeout of an attempt grew after timeouts on any endpoints, so the attempts got 4, 4, 16 and 6 s.
A timeout alone does not tell a slow call from a silent endpoint.

**Fix:** Before a longer attempt, the client asks the endpoint for the routes of one key, and skips it if that fails within 4 s. That limit doubles after each round
of failed probes. A silent endpoint costs 4 s again, and a slow call keeps its long attempt.

**Rejected:** Not counting the attempts whose channel has not connected. A node that was paused in the last 15 s still has its connection.

**Test:** The last three cases of `test_call_outlasts_slow_and_silent_endpoints`. In the reproduction, 45 of 45 puts succeed, the slowest after 16 s.

**Cost:** One small call before each attempt that follows two timeouts. By reading, a node that answers the probe but reaches no leader still holds such an attempt for its own limit of 10 s.

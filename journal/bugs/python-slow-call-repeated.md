# The Python client never finished a slow call if it had many endpoints

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** With five endpoints, a `get` that needs 10 s on a slow link failed after 30 s. With one endpoint it succeeded.

**Cause:** The timeout of an attempt doubled only after a round of the endpoints, so the attempts got 4, 4, 4, 4, 4, 8 and 2 s.

**Fix:** The timeout doubles for each attempt that has reached it, as in [the other clients](slow-receipt-call.md), and no longer after quick failures. A second endpoint
still gets 4 s, so that two paused nodes cost 8 s as before. The attempts get 4, 4, 16 and 6 s, and a longer call needs a higher `timeout`.

**Rejected:** Keeping the earlier attempts open would divide a slow link among copies of one response.

**Test:** `test_call_outlasts_slow_and_silent_endpoints`. In the reproduction, the `get` returns after 17.5 s.

**Cost:** A third silent endpoint in a row delayed a call by up to 16 s instead of 4 s, and four used up the default `timeout`. [A probe](python-silent-endpoints.md) has since removed that.

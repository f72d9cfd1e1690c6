# The Node.js example kept failing after a long outage had ended

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** After all nodes had been down for 200 s, running clients needed up to 49 s more for their first put.

**Cause:** gRPC's delay between connection attempts grows to 120 s by default, and every call fails at once during it.

**Fix:** The delay is at most one second, with a jitter, as in the Python client.

**Test:** "the delay between connection attempts does not grow with an outage". The reproduction passes.

**Cost:** About one connection attempt per second and endpoint during an outage.

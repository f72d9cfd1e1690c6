# The Node.js example repeated a batch above 17 MiB, and reported an unknown outcome

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A write of five values of 4 MiB failed after 30 s with `OUTCOME_UNKNOWN`.

**Cause:** gRPC refuses such a message without details, which the example cannot tell from a lost response.

**Fix:** It refuses a batch above 16 MiB, and any key, bound or value above 4 MiB, before it sends them.

**Test:** "a request above gRPC's size limit is refused before it is sent".

**Cost:** One more pass over a batch; not measured.

# `tidemark.aio` sends queued calls to a successor

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** 100 purges with a cutoff and 100 historical gets began before a recovery. 64 of each raised `ClusterReplacedError`. The successor
served the others, with the predecessor's timestamps.

**Cause:** A call takes its binding to a cluster only once a thread starts it.

**Fix:** A call takes its binding on the event loop, before it is queued. Scans and lists keep it for all pages.

**Test:** `test_queued_call_sends_nothing_to_the_successor`. In the reproduction the successor served none of the 200 calls.

**Cost:** One shallow copy of the client for each call.

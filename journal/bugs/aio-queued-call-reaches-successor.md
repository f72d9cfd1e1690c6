# `tidemark.aio` sends queued calls to a successor

State: open

**Found by:** a model tester of the clients.

**How it showed:** 100 purges with a cutoff and 100 historical gets began before a recovery. 64 of each raised `ClusterReplacedError`. The successor
served the others, with the predecessor's timestamps.

**Cause:** A call takes its binding to a cluster only once a thread starts it.

**Fix:** None was tried. `_run_call` could take the binding before it queues the call.

**Test:** The expected failure `test_queued_call_sends_nothing_to_the_successor` in `clients/python`.

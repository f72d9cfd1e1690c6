# A call of `tidemark.aio` can take twice its timeout

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** With a timeout of 10 s and 64 puts waiting for a silent endpoint, one more put failed after 19 s.

**Cause:** `_run_call` limits the wait for a thread, and the synchronous method then starts a whole timeout of its own.

**Fix:** The timeout of a call's first request counts from when it was queued. A call with under 0.1 s left is not sent, and raises `OverloadedError`.

**Test:** `test_timeout_includes_the_wait_for_a_thread`. The reproduction's put ended after 10.0 s.

**Cost:** A call that has waited for a thread has less time for its attempts.

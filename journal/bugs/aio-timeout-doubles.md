# A call of `tidemark.aio` can take twice its timeout

State: open

**Found by:** a model tester of the clients.

**How it showed:** With a timeout of 10 s and 64 puts waiting for a silent endpoint, one more put failed after 19 s.

**Cause:** `_run_call` limits the wait for a thread, and the synchronous method then starts a whole timeout of its own.

**Fix:** None was tried. The call's deadline could be fixed before it is queued.

**Test:** The expected failure `test_timeout_includes_the_wait_for_a_thread` in `clients/python`.

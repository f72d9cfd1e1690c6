# A Python purge of many spans got a late cutoff

State: fixed

**Found** by a model tester of the clients. `delete_range` with 60,000 spans removed messages that were sent up to 0.95 s after it began.

**Cause.** The limit started in `write`, after the spans were encoded.

**Fix.** It starts in the first line of `delete_range`.

**Test.** `test_cutoff_timeout_includes_encoding_the_spans`.

**Cost.** Such a call raises `CutoffTimeoutError`. It needs a higher `cutoff_timeout`, or a `Batch` that is built beforehand.

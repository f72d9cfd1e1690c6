# A multi-scan of long keys ended its client's connection

State: fixed

**Found by:** a model tester of multi-scans, before their release.

**How it showed:** 1,000 spans whose first rows had keys and values of 8,000 bytes gave a response of 24 MB. The Go client closed its stream, with all other calls on it, and repeated the request on each node until its timeout.

**Cause:** The limit of 16 MiB counted the rows, but not each page's remaining span, which has up to two keys.

**Fix:** It counts both, so the call fails with `INVALID_ARGUMENT`.

**Test:** `TestMultiScanCountsItsRemainingSpans` in `client`.

**Cost:** None.

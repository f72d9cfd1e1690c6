# A lookup that overlapped a receipt's expiry reported a later time of erasure

State: fixed

**Found by:** a model tester of purges, holds and seals.

**How it showed:** The last `GetPurge` before a receipt expired had an `erased_timestamp` 1 to 3 s later than the earlier ones.

**Cause:** The lookup read the receipt and then the marks. The expiry removed the receipt with its first mark in between, so the lookup found the next mark.

**Fix:** The lookup reads the receipt again after the marks, and answers `NOT_FOUND` if it has gone. The console omits the time.

**Test:** `TestLookupThatOverlapsTheExpiryReportsNoErasureTime` in `internal/purge/receipt`.

**Cost:** One more read in each lookup of an erased purge.

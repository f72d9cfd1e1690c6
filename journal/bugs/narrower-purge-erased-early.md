# A narrower purge lets an earlier one be erased before its bound

State: fixed

**Found by:** a model tester who checked a record of clients' requests.

**How it showed:** With `--history 20s`, a second purge of a bound followed the first after 19 s. The first said `erased` while 16 files had the key.

**Cause:** The mark took the span and the later timestamp of the narrower purge.

**Fix:** The mark has no span, and keeps the lowest timestamp.

**Test:** `TestNarrowerPurgesDoNotReplaceTheMarkOfABound` in `internal/simulation`.

**Cost:** None.

# One page of a count blocks a span with a rate limit

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** Under a limit of 500 rows per second, one `count` of 400,000 small rows made every write to the span fail at its timeout of 30 s.
The count itself and the preview of a purge failed too.

**Cause:** `AdmitRequest` charges a page after it is served, and only its bytes bound a page. The debt of one page of keys outlasts the timeout.

**Fix:** The page of a scan within a limited span ends after one second's rows, so its debt is at most one second.

**Test:** `TestPutOutlastsTheDebtOfOnePageOfACount` in `internal/simulation`. On real processes, all five writers succeeded within 1 s of the count.

**Cost:** A count or a preview in such a span proceeds at the limit's rate, with one round trip for each second's rows, even if one page held all of its rows before.

# One page of a count blocks a span with a rate limit

State: open

**Found by:** a model tester of the manual.

**How it showed:** Under a limit of 500 rows per second, one `count` of 400,000 small rows made every write to the span fail at its timeout of 30 s.
The count itself and the preview of a purge failed too.

**Cause:** `AdmitRequest` charges a page after it is served, and only its bytes bound a page. The debt of one page of keys outlasts the timeout.

**Fix:** None was tried. A limited scan could end its page after about one second's rows.

**Test:** The expected failure `TestPutOutlastsTheDebtOfOnePageOfACount` in `internal/simulation`.

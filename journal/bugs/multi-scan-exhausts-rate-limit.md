# One multi-scan blocked a rate-limited span for minutes

State: fixed

**Found by:** a model tester of multi-scans, before their release.

**How it showed:** Under a limit of 100 rows per second, one multi-scan returned 20,000 rows. That is a debt of 200 s: the span's next reads and a put each failed after their timeout of 15 s.

**Cause:** Only a scan's page ended after one second's rows.

**Fix:** The node lowers the request's limit until the spans within each rate limit share one second's rows, or have one row each.

**Test:** `TestMultiScanUnderARateLimitEndsAfterTheRowsOfOneSecond` in `internal/cli`.

**Cost:** A request has one limit, so its other spans get short pages too.

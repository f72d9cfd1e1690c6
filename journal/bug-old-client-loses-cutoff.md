# With an old client, a named purge with an unknown outcome loses its cutoff

State: open

**Found by:** a model tester of the fixes for named purges.

**How it showed:** With the Go client of 128b67c and current nodes, a named purge whose precondition failed reached its deadline, and reported `ErrOutcomeUnknown`. A row was written, and the precondition became true.
The rerun took a new cutoff, and removed that row, after 724 of 724 unknown outcomes. The current client kept the row after 344 of 344.

**Cause:** The old client sends neither `claims_only` nor `keeps_claim`, so `handleResult` in `internal/purge/named.go` frees the name before the response that is lost.
A request that ends before its claim has the same effect, which nodes cannot prevent. The reproduction does not separate the two cases.

**Fix:** None attempted.

**Test:** `TestLostRefusalOfAnOldClientKeepsTheCutoff` in `internal/simulation`, an expected failure. It sends the old client's form of request, and covers the first case.

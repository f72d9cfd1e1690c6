# A refused rerun by the same client frees an interrupted purge's name

State: open

**Found by:** a model tester of the fixes for named purges.

**How it showed:** A Go client's named purge timed out after its claim, and the application wrote a row. The same `Client` repeated the purge with `SetCutoff(result.Cutoff)`,
and a size limit, lowered meanwhile, refused it. The next run took a new cutoff, and removed the newer row, in 4 of 4 runs. b80e273 does so too.
If the refused rerun comes from another `Client`, the first cutoff stays.

**Cause:** `isRetryOfClaim` in `internal/purge/named.go` takes any request with the claim's client ID and cutoff for the same run. The claim is then not inherited,
so `claimAndSend` frees the name when the `claims_only` request is refused. By reading, `releaseClaim` has the same flaw for a full disk or the tombstone budget, and Python shares the path.

**Fix:** None attempted.

**Test:** `TestRefusedRerunByTheSameClientKeepsTheCutoff` in `internal/simulation`, an expected failure.

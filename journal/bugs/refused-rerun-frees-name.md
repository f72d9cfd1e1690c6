# A refused rerun by the same client freed an interrupted purge's name

State: fixed

**Found by:** a model tester of the fixes for named purges.

**How it showed:** A Go client's named purge timed out after its claim, and the application wrote a row. The same `Client` repeated the purge with `SetCutoff(result.Cutoff)`,
and a size limit, lowered meanwhile, refused it. The next run took a new cutoff, and removed the newer row, in 4 of 4 runs. b80e273 does so too.
If the refused rerun came from another `Client`, the first cutoff stayed.

**Cause:** A run had no identity. Nodes took any request with the claim's client ID and cutoff for the same run, so the rerun counted as the first run, whose refusal frees the name.

**The same mistake elsewhere:** Scripted simulations showed three more cases: the rerun's release after a full disk; a delayed attempt of an earlier run's release, which freed the
claim of that client's next run; and the refused rerun of a purge with a seal.

**Fix:** The Go and Python clients, and so the command line, and the Node.js example give each named call a random `run_id`, which the claim stores in place of the client ID. A run frees only
its own claim, and none that it has inherited. For callers without a `run_id`, such as the clients of b80e273, `claims_only` always starts a new run. That rule alone would miss the delayed release and the seal.

One exception stays, as every release has documented it: a seal or a precondition that refuses a rerun frees the name. Its caller has then learned that no run was applied, and may need the name for another precondition.

**Tests:** `TestRefusedRerunByTheSameClientKeepsTheCutoff`, `TestReleaseByARerunOfTheSameClientKeepsTheCutoff`, `TestDelayedReleaseKeepsTheClaimOfTheSameClientsNextRun` and
`TestRefusedRerunWithASealKeepsTheName` in `internal/simulation`; `TestRequestsOfANamedPurgeShareARunIDThatItsRerunLacks`; and on real processes `test_refused_rerun_by_the_same_client_keeps_the_cutoff` for Python
and "a refused run frees only a name that it has claimed itself" for Node.js. The tester's reproduction now keeps the newer row.

**Cost:** One more field in the API, which the log entry of a named purge carries and its application ignores. [The client of 128b67c](old-client-loses-cutoff.md) sends neither field, and is refused.

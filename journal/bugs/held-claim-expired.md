# The claim of a named purge expires before its receipt

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A purge was in progress at a hold's timestamp. After the retention, another batch under its name was acknowledged as
`already_run`, and its put was never stored.

**Cause:** The claim, which has the fingerprint, is written before the commit. The watermark stayed between the two, so expiry removed only the claim.

**Fix:** The publisher writes the claim again in the write of the receipt and its name. Receipts that an earlier release published keep their
older claims, so expiry also lowers its cutoff below the claims of the receipts within a request's lifetime above the watermark. That alone would
depend on clocks, and a sweep of all claims would read each in every pass.

**Test:** `TestHoldKeepsTheClaimOfAPurgeThatWasInProgress` and `TestHoldKeepsAClaimThatIsOlderThanItsReceipt` in `internal/simulation`.

**Cost:** One multi-get for each round of named receipts, and one more row in its write.
Each expiry reads 10 minutes of receipts and their claims. Not measured.

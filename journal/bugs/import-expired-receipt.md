# A stalled import restored rows whose receipt had expired

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestLoadRulesOfTheFilter/filterRefusesExpiredReceipts`.

- **Found by** a model tester of the operator's tools.
- **Symptom.** With a short receipt retention, a purge was erased and its receipt expired while an import waited for input. The import then restored
  5,904 rows, and exited with 0.
- **Cause.** Only the first listing's `expired_through` counted.
- **Fix.** Every listing counts, so a running import stops exactly when a new one would. Comparing with the time of the previous listing would stop
  fewer, but depends on clocks.
- **Test.** `TestImportStopsIfReceiptsExpireWhileItRuns`.
- **Cost.** An export that becomes older than the receipt retention during its import stops it.

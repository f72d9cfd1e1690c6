# One sealed tenant stopped an import

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** The restore of a backup ended at a sealed span, even if its rows existed, so later tenants were never loaded.
- **Cause.** A shard checks seals before preconditions, and the import ended at every error but a failed precondition.
- **Fix.** A sealed row that exists counts as present. Any other is counted, and the import ends with exit code 9 after the remaining rows.
- **Test.** `TestImportContinuesAfterASealedSpan`.
- **Cost.** One read per sealed row.

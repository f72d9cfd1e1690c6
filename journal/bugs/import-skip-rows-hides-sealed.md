# An import offered to skip rows that a seal had refused

State: fixed

- **Found by** a model tester of the [import's undo](import-undo-stops-at-seal.md).
- **Symptom.** After an interrupt, the suggested `--skip-rows` run left 1,000 rows missing, and exited with 0.
- **Cause.** The fix for [sealed spans](import-stops-at-seal.md) counted refused rows as done.
- **Fix.** The count of done rows ends before the first chunk with a refused row.
- **Test.** `TestImportContinuesAfterASealedSpan`.
- **Cost.** None.

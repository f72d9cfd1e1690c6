# An import's error for a bad line omitted the rows that a seal had refused

State: fixed

- **Found by** a model tester of the last fixes.
- **Symptom.** A file with 100 sealed rows and a later bad line ended with an error that named only the line, with no or misleading counts.
- **Cause.** An import [continues after a seal](import-stops-at-seal.md), and the message for a bad line assumed that every earlier row was done.
- **Fix.** That message has the refused rows' count and first key.
- **Test.** `TestImportContinuesAfterASealedSpan`.
- **Cost.** None.

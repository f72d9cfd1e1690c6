# Import dropped new rows of a file without a header

State: fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** After a trial load was purged, the import of a new file with old row timestamps loaded nothing, and exited with 0.
- **Cause.** Without an export time, every purge counted as later than the file. Another cluster's export time could exclude rows in the same way, by
  clocks alone.
- **Fix.** A row counts as purged only if the export time is on this cluster's timeline. Otherwise the import stops, as the manual says.
- **Test.** `TestImportNeitherRestoresNorDropsRowsSilently`. One assertion of `TestExportAndImport` expected the bug, and expects the refusal.
- **Cost.** More imports stop and ask for `--exported-at` or `--skip-purged`.

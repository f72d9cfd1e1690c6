# Rows survived a purge during their import

State: partly fixed

- **Found by** a model tester of the operator's tools.
- **Symptom.** A purge ran during an import of its span. Both succeeded, and up to 4,096 rows of the file remained.
- **Cause.** The shard's `if_not_purged` sees only committed tombstones. A row written between a purge's cutoff and its commit passes, and its new
  timestamp is above the cutoff.
- **Fix.** The import records each key and commit timestamp in a temporary file. After each listing of receipts, and at its end or interruption, it
  deletes the rows that it wrote in such a window, with `if_timestamp`. The reproduction leaves no row in 10 trials. Two cases remain: the import is
  killed, or the purge commits after the import has ended. Until a purge is logged, no node knows its cutoff, so the import's write is acknowledged,
  and the rule says that a write above the cutoff survives. Storing the exported timestamp as the version's would change reads that were already
  served. A rerun could guess its leftovers from equal values, but would then delete an application's own rewrite of an index row. A seal excludes
  both cases.
- **Test.** `TestImportRemovesRowsWrittenBetweenACutoffAndItsCommit`. `TestImportRestoresNoDeletedRow` has the remainder as an expected failure.
- **Cost.** The import needs `TMPDIR` space for its keys, and lists the receipts once more. Its speed was not measured.

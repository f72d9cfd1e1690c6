# Import restored rows that a point delete had removed

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestImportOfFilesOlderThanTheHistory`.

- **Found by** the maintainers.
- **Symptom.** `import` loaded a row that a point delete had removed after the export, and exited with 0.
- **Cause.** It knew only receipts and range tombstones, although the shard keeps every point delete within the history.
- **Fix.** The shard evaluates the key's last point delete with the write, as it does range deletes. Beyond the history the delete is erased. A row of
  this cluster's own export did exist, though, so if it is absent and no receipt says why, the import stops. `--restore-deleted` loads these rows
  without the purged ones. The deletes of an import's own undo have a source timestamp, and do not count.
- **Test.** `TestImportOrdersItsRowsAgainstPointDeletes`, `TestImportStopsAtAnAbsentRowOfAnExportOlderThanTheHistory` and
  `TestPreconditionOnPointDeletes`. One assertion of `TestExportAndImport` expected the bug, and now passes `--restore-deleted`.
- **Cost.** Restoring deleted or lost rows from the cluster's own export needs `--restore-deleted`. Two new fields in `if_not_purged`.
  [Deletions of which the cluster has no trace](import-restores-deleted-rows.md) remain.

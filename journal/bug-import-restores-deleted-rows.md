# Import restores rows whose deletion left no trace in the cluster

State: unfixable

- **Found by** the maintainers.
- **Symptom.** `import` loads a row that another cluster purged or deleted after the export. It also loads a row of a file that does not name this
  cluster, if a point delete removed it before the history began.
- **Cause.** The target has no record of those deletions. A point delete must itself be erased with its key, and an export cannot contain later
  purges.
- **Fix.** [Point deletes within the history, and all since the cluster's own export](bug-import-restores-point-deleted.md), are fixed. For the rest,
  none is possible: the file and the target's state are the same as if the row had never been deleted, and then the import must load it. It needs a
  ledger of deletions that is copied out of the cluster, which is a new feature.
- **Test.** `TestImportRestoresNoDeletedRow` and `TestImportStopsAtAnAbsentRowOfAnExportOlderThanTheHistory` have the expected failures.
- **Cost.** None.

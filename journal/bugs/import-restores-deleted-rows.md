# Import restores rows whose deletion left no trace in the cluster

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: You import another cluster's export, and that cluster has deleted one of its rows since
- Effect: The row returns
- Workaround: Repeat those deletions

- **Found by** the maintainers.
- **Symptom.** `import` loads a row that another cluster purged or deleted after the export. It also loads a row of a file that does not name this
  cluster, if a point delete removed it before the history began.
- **Cause.** The target has no record of those deletions. A point delete must itself be erased with its key, and an export cannot contain later
  purges.
- **Fix.** A shard knows when its history is too short for a file, so [the load](../import-as-a-load.md) now refuses that case. We had argued that
  the import must load such a row, which treated a refusal as a wrong answer. Another cluster's deletions remain unknown: they need a
  ledger that is copied out of that cluster.
- **Test.** `TestImportOfFilesOlderThanTheHistory` has the refusal. `TestImportAppliesThePurgesOfItsSourceCluster` is the expected failure.
- **Cost.** None.

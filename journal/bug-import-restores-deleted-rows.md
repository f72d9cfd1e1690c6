# Import restores rows whose deletion left no receipt in the cluster

State: open

- **Found by** the maintainers.
- **Symptom.** `import` loads a row that a point delete removed after the export, or that another cluster purged. `if_not_purged` also passes for a
  tombstone at or below the GC threshold, as documented.
- **Cause.** The target has no record of those deletions. A point delete must itself be erased with its key, and an export cannot contain later
  purges.
- **Fix.** None is possible from the data at hand: the target's state is the same as if the row had never been deleted. It needs a ledger of deletions
  that is copied out of the cluster, which is a new feature. For tombstones below the threshold, `import` uses the receipts, and stops if they have
  expired. The command's help no longer calls a rerun safe.
- **Test.** `TestImportRestoresNoDeletedRow`, an expected failure.
- **Cost.** None.

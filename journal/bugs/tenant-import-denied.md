# A tenant could not import a file without a header

State: fixed

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestLoadsNeedTheirPermissions`.

- **Found by** a model tester of the operator's tools.
- **Symptom.** The import was denied, unless `--restore-purged` turned off the check of purges.
- **Cause.** Without a header it listed the receipts of all keys.
- **Fix.** It lists those of one span around the keys that it has read. The exact bounds would grow with each chunk of a sorted file, and need a
  listing each time, so they are cut at the first byte in which two keys differ. A user with disjoint spans imports one file for each.
- **Test.** `TestTenantImportsAFileWithoutAHeader`.
- **Cost.** One more listing each time the span grows.

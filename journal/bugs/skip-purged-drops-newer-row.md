# `import --skip-purged` dropped a row from after the purge if its batch had an older row of the key

State: fixed

**Found by:** a model tester of the clients and of import.

**How it showed:** A file without an as-of time had two rows of one key, from before and after a purge. They were counted `purged` and `superseded`, and the key had no row, in three of three runs.
With 5,000 rows between them, the second was loaded.

**Cause:** `Client.Load` sent only a key's first row, and assumed that the others would find the key present.

**Fix:** When it fills absent keys, it sends a key's next row after each one that a deletion covers. In every other case, the rows that it does not send share the result of a first row that
is deleted, purged or sealed, instead of counting as `superseded`.

**Test:** `TestSkipPurgedLoadsTheLaterRowOfAKeyWhoseFirstRowIsPurged` and `TestRowsOfARepeatedKeyAreCountedAsItsDeletion` in `internal/cli`, which failed before the fix. The reproduction passes.

**Cost:** A batch takes one round trip for each covered row of its most repeated key.

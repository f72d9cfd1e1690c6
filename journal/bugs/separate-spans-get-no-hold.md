# A tenant's undo of two separate prefixes had no hold

State: fixed

**Found by:** a model tester of the fixes for undos. Release 0.12.0 has it too.

**How it showed:** A user with all permissions on `a/` and `c/` undid a batch that had purged both. After the mark, the command was paused or interrupted until the purge had left the history.
At most 24,576 of 200,000 rows returned, in three of three runs, and no rerun could load the others.

**Cause:** The undo asked for one hold of the spans' hull, and continued without any if that was denied.

**Fix:** `holdPermittedSpans` bisects the spans after a denial. `import --undo` had the same mistake, and uses it too.

**Test:** `TestUndoOfATenantHoldsItsSeparateSpans` in `internal/cli`.

**Cost:** Up to two calls for each separate span. The holds count toward the user's quota, so an undo of hundreds of separately granted spans can fail before its marks, and then needs an administrator.

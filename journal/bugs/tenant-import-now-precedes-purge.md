# A tenant's import loses its rows to a purge that had finished

State: fixed

**Found by:** a model tester of the clients.

**How it showed:** A user with two spans in one shard ran `delete-range` and then `import --exported-at now`, while the shard's timestamps were 400 ms ahead of the clocks.
The import exited with 0, and stored 0 of 10 rows, in 19 of 20 rounds.

**Cause:** A user's route covers the hull of its spans in a shard, including those that it may not read. The importer was denied a cutoff of its routes, and took a node's wall clock instead.
So it did when the node's roles were too old to give the user a route.

**Fix:** `GetTimestamp` has the field `clips_to_loadable_keys`. The node reads the current roles, and fixes the cutoff of the keys that the user may read and write, which the user could
have named itself. The fallback to a clock is deleted. A cutoff of one key in each route was rejected, because it misses the children of a split.

**Tests:** `TestImportOfARestrictedUserFollowsAPurgeWhoseTimestampIsAheadOfTheClocks` in `internal/cli`, and `TestLoadableKeysNeedReadAndWrite` in `internal/security`.
On real processes, 10 of 10 rounds lost their rows before the fix, and none after it.

**Cost:** A field of the API, and `GetLoadTimestamp` in the Go client. A tenant's import that needs its start time reads the directory once, and fails without it. If a node before 0.11.0
answers, such a user's import exits with a denial.

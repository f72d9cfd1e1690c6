# An abandoned attempt of an import fills keys that were purged after it

State: fixed

**Found by:** a model tester of the siblings of known bugs.

**How it showed:** An import without an as-of time reported all 100,000 rows as superseded, while the shard's leader was paused. A purge by age
then emptied the span. When the node resumed, 2,048 to 8,192 rows of the file appeared.

**Cause:** With `fills_absent_keys`, any present row supersedes, even one that is older than the file's. A purge can therefore remove that
row and spare the file's, and the delayed attempt found the key absent.

**Fix:** The [fence of a chunk](delayed-load-after-seal.md) is also stale for such a load if a purge of the key has committed above it, or
may have left the history since. Reporting those rows as superseded was rejected: under a retention policy, a migration would silently lose rows.

**Test:** `TestAbandonedLoadStoresNoRowThatItsCallLeftOut` in `internal/simulation`.

**Cost:** The chunks that meet a purge of their keys are filtered twice; not measured.

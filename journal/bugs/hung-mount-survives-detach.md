# Detaching does not free a cluster from a hung mount

State: fixed

**Found by:** a model tester of the operating environment.

**How it showed:** Each call on the repository's mount blocked. After `backup detach`, `purge wait` and a backup to a new repository never finished,
and nodes ignored SIGTERM.

**Cause:** The directory store had neither a context nor a timeout. Blocked calls kept the node's only driver, and their uploads' erasure watermarks.

**Fix:** Each call runs in its own goroutine, of which a store has at most 512. The caller stops waiting when the attachment ends or the node stops.
Opening the directory, reading, listing and removing also time out. A write does not: its rows could arrive after a receipt had reported them gone.

**Test:** `TestCancellationEndsABlockedCall` in `internal/backup/objectstore`, and `TestDetachingCancelsTheCallsOfTheStore` in `internal/simulation`.

**Cost:** Two goroutines for each call; not measured. A detach also fails the calls in progress on other repositories, with `UNAVAILABLE`.

# The console's search omitted a purge behind a page of wider ones

State: fixed

**Found by:** a model tester of the clients and the console.

**How it showed:** After a purge of `acme/` and 101 purges of all keys, a search for `acme` said that no receipt matches.

**Cause:** The search read one page of overlapping receipts, and then dropped the wider ones.

**Fix:** It reads further pages until it has a full result, or none is left.

**Test:** `TestConsoleFindsAPurgeBehindAPageOfWiderOnes` in `internal/server`.

**Cost:** A search for a name reads the receipts of all purges that have no lower bound, within its timeout of 10 s. Not measured.

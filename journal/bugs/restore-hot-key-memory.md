# A restore keeps every version of one key in memory

State: fixed

**Found by:** a model tester of the public interfaces.

**How it showed:** One row of 4 MB was overwritten 300 times after the base. Restoring it took a node of 256 MiB to 1,200 MiB.

**Cause:** `addChange` stored each version, although only the newest is restored unless the key is held. `shortenSpan` never dropped the first key, and
raised `MaxChangeBytes` instead.

**Fix:** Each sort drops the versions that the output would omit. If the held history of the first key still exceeds the limit, the reader keeps its newest
versions, and reads the older ones in time slices, from the pieces that overlap each. The limit is never raised. The same restore now peaks at 112 MiB.

**Test:** `TestVersionsOfOneKeyStayWithinTheChangeBudget` and `TestRestoredVersionsAreTheWrittenOnesWithAnyChangeBudget` in `internal/backup/repository`.

**Cost:** The pieces with such a history are downloaded again, and a piece that overlaps several slices once for each. The reader of a held span keeps
the location of each piece that is not empty, outside the limit. No format changes.

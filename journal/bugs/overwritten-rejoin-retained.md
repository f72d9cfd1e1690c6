# A deposed leader kept an overwritten Rejoin

State: fixed

**Found by** a model tester of replication. Three healthy nodes did not serve, because one called another's intact disk an old copy.

**Cause.** A replica added each Rejoin that it logged to its list, and removed none when a later leader overwrote the entry. An isolated
leader's Rejoin can have a higher timestamp than the committed one, so the disk seemed to have missed it.

**Fix.** The replica keeps the positions of its unapplied rejoins, and derives the list again when a suffix is replaced, as a restart does.

**Test.** `TestOverwrittenRejoinSupersedesNoDisk` in `internal/store`.

**Cost.** One comparison for each logged entry. Not measured.

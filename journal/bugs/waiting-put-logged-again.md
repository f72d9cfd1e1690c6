# A put that waited for a purge with a seal was logged at each retry

State: fixed

**Found by:** a model that read the code. A scripted simulation then showed it.

**How it showed:** While a purge with a seal was undecided, the value of a waiting put was on the disks of all five replicas.

**Cause:** Only apply detected the conflict. It stores no result for one, so the leader logged every retry.

**Fix:** The leader makes the same check before it logs a write. Apply keeps its own, for parts that the leader has not applied yet.

**Test:** `TestPutThatWaitsForASealedPurgeIsNotLogged`.

**Cost:** One length check for each write.

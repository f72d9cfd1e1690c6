# The identical rerun of a batch was refused after an import of edited rows

State: fixed

**Found by:** a model tester who compared reruns with a model.

**How it showed:** An import gave one of the batch's keys another value with the original timestamp. Beyond `--history` the rerun was refused, with the advice to choose another name.

**Cause:** A rerun is compared with the stored versions. Any row without a request ID whose origin was the commit timestamp counted as the batch's own.

**Fix:** A shard records the highest origin that it has loaded. If that reaches the commit timestamp, and the commit has left the history, only a version with the batch's ID is compared.
The refusal now says that the batch has committed, and as which purge.

The first attempt ignored loaded versions. It failed the test: a compaction rewrites a loaded version as an ordinary one at its origin.

A restore counts as such a load. An import from before cluster version 4 is not recorded, and can cause the refusal until the batch's receipt expires.

**Test:** `TestRerunIsNotComparedWithALoadedRow` in `internal/simulation`.

**Cost:** One field in a shard's metadata. In a shard with such a load, an old batch's rerun with other values may get `Already run` instead of a refusal.

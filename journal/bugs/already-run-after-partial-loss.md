# After `recover`, the rerun of a half-lost purge answered "Already run" if its receipt was lost too

State: fixed

**Found by:** a model tester of the fix for [purges that a recovery gave up](recover-named-purge-not-repeated.md).

**How it showed:** Two voters of the directory stopped between a cross-shard purge's claim and its receipt. The other three, which also held a participant's only quorum, lost their logs.
After `recover` the rerun exited with 0, and the participant's rows stayed readable.

**Cause:** Recoveries were compared only with a receipt. Without one, the rerun and its preview trusted the home shard's result.

**Fix:** They compare that result with the lineage of each shard too. A result does not say which recoveries precede it, so if any may have given it up, the rerun waits until
all receipts are published and reads the name again. If the receipt is still absent, the purge counts as given up: it is repeated with the first cutoff, or refused if it has a seal, puts, point deletes or a precondition.

**Test:** `TestRerunRepeatsAGivenUpPurgeWhoseReceiptIsLost` in `internal/simulation` failed without the fix. On ten processes, the tester's rerun now removes the rows.

**Cost:** A rerun that precedes the receipt's publication needs the leader of each of its shards, as a later one does. If one of them was ever recovered, it needs those of all shards.

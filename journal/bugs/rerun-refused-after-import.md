# The identical rerun of a batch was refused after an import of edited rows

State: partly fixed

**Found by:** a model tester who compared reruns with a model.

**How it showed:** An import gave one of the batch's keys another value with the original timestamp. Beyond `--history` the rerun was refused, with the advice to choose another name.

**Cause:** A rerun is compared with the stored versions. Any row without a request ID whose origin was the commit timestamp counted as the batch's own.

**Fix:** Such a load must follow a deletion of the key. If a value differs, the rerun looks for the receipt of a later purge of that key, and then ignores the row.
The refusal says that the batch has committed, and as which purge.

An unnamed point delete leaves no receipt, so after one the rerun is still refused. So it is if the import has [undone the purge](undone-purge-hides-other-values.md). It writes nothing. To tell that row from the batch's own, tables and backups would have to mark each
loaded row for as long as it exists.

The first attempt ignored loaded versions. It failed the test: a compaction rewrites a loaded version as an ordinary one at its origin.
The second compared no old version in a shard that had loaded any row as new, and [accepted other values](other-values-already-run.md).

**Test:** `TestRerunIsNotComparedWithALoadedRow` in `internal/simulation`. Its case of the unnamed point delete is expected to fail.

**Cost:** One lookup of receipts for each differing value beyond `--history`; not measured.

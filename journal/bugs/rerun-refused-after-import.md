# The identical rerun of a batch was refused after an import of edited rows

State: partly fixed

- Group: Lost data and wrong answers
- Trigger: An import or an undo gives a key of a named batch another value with the same timestamp, and you rerun the batch after `--history`
- Effect: The identical rerun can be refused, and then writes nothing
- Workaround: The error names the committed purge. Do not repeat it under another name.

**Found by:** a model tester who compared reruns with a model.

**How it showed:** An import gave one of the batch's keys another value with the original timestamp. Beyond `--history` the rerun was refused, with the advice to choose another name.

**Cause:** A rerun is compared with the stored versions. Any row without a request ID whose origin was the commit timestamp counted as the batch's own.

**Fix:** Such a load must follow a deletion of the key. If a value differs, the rerun looks for the receipt of a later purge of that key, and then ignores the row.
The refusal says that the batch has committed, and as which purge.

**Second fix:** An unnamed point delete leaves no receipt. From cluster version 5, each put of a named batch therefore has a request ID, which before only cross-shard writes stored, and the receipt says so.
A loaded row has none, so the rerun ignores it.

**What is left:** The rerun is still refused, and writes nothing, in three cases with an edited row.

| Case | Reason |
|---|---|
| The batch ran below cluster version 5 | Its versions have no ID. |
| An unnamed point delete, and a restore of the cluster after the batch | Backups keep no request IDs. Left to try: a new format of their records. |
| The import has [undone the purge](undone-purge-hides-other-values.md) | No fix exists. A batch stores `a`, and an undo loads `b`; or it stores `b`, and an undo loads `b`. Once `a` is erased, nothing may depend on it, so both clusters are equal. A rerun with `a` is identical in the first, and must be refused in the second. |

The first attempt ignored loaded versions. It failed the test: a compaction rewrites a loaded version as an ordinary one at its origin.
The second compared no old version in a shard that had loaded any row as new, and [accepted other values](other-values-already-run.md).

**Tests:** `TestRerunIsNotComparedWithALoadedRow` and `TestRerunWithOtherValuesIsRefusedForAnOldBatchInOneShard` in `internal/simulation`. The first is expected to fail after the restore.

**Cost:** One lookup of receipts for each differing value beyond `--history`; not measured. A put of a named batch within one shard stores 24 more bytes.
A rerun with other values gets `Already run` after a point delete and the import of the unchanged row, as it does after the delete alone, or after a range delete and that import.

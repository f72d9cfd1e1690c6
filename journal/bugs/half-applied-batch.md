# The rerun of a batch whose puts a restore had lost answered `Already run`

State: fixed

**Found by:** a model tester of the backups.

**How it showed:** A named batch replaced a list just before the cluster was lost. The restored list was empty, and the rerun succeeded without writing anything.

**Cause:** A receipt has only the deletes, and a restore applies every later receipt. Its name then stood for the whole batch.

**Fix:** The rerun of a batch with puts is refused if it committed between a restored time and that restore. The ledger carries these periods to later restores. A receipt says whether
it had puts, and the plan lists such batches before it asks, so that `--undo` can keep the earlier rows. For older receipts, the claim's fingerprint shows that there was more than deletes.

The deletes still apply without the puts. No restore can make such a batch whole: omitting the deletes returns rows whose erasure `purge wait` has confirmed, and
a receipt must hold no values, because it outlives their erasure. A rerun that stored the puts could overwrite newer rows.

**Test:** `TestRerunOfABatchWhosePutsARestoreHasLostIsRefused` in `internal/simulation`, and `TestRestoreListsPartialBatchesAndRefusesNewNamesUntilItIsFinished` in `internal/cli`.

**Cost:** A plan reads the receipts above its time; not measured. With `--allow-stale`, the refusal starts at the oldest restored time of any span.

# An import keeps the rows of a purge whose cutoff precedes the export

State: refuted

This entry describes the former import, which [loads](../import-as-a-load.md) have replaced. The test is now `TestLoadRulesOfOrigins/cutoffComparesOrigin`.

- **Found by** a model tester of the [import's undo](import-undo-stops-at-seal.md).
- **Symptom.** A purge fixed its cutoff before the export, or before the import of a file without a header began, and committed during the import. The
  rows that were already imported stayed. The import says so on standard error.
- **Check.** An import is a sequence of single writes. Sort them and the purge by commit timestamp, and run them one at a time:

  | A row's write | Serial result | Actual result |
  |---|---|---|
  | precedes the purge's commit | It is written, because no purge has committed. Its timestamp is above the cutoff, so the purge keeps it. | It stays. |
  | follows the commit | `if_not_purged` refuses it, if the cutoff covers its exported timestamp. | It is left out. |

  So the result is that of importing the first rows, then purging with that cutoff, and then importing the rest. It is not that of a purge whose cutoff
  is its commit, which only a [seal](../../docs/seals.md) provides. The manual promises this result three times: a write that is sent after the cutoff was
  fixed always survives, retention counts from the import, and a purge with an earlier cutoff applies only to the rows that are not yet written.
  Removing the rows would be the serial order with the purge first. That is legal too, but it is no safer, and retention would then drop imported rows.
- **Failed attempt.** The undo compared every purge's cutoff with each row's exported timestamp. Every retention purge then started an undo, which
  [deleted live rows](undo-deletes-finished-import.md) and [stalled the import](undo-repeats-for-retention.md). It also deleted all written rows
  of a file without timestamps, and any overwritten row whose previous version had left the history. It is reverted.
- **Not built.** A receipt could say that its cutoff was a default one, so that the undo skips only retention. That chooses the other legal order for some
  purges, and guarantees nothing: the same purge [keeps every row](import-concurrent-purge.md) if it commits just after the import.
- **Test.** `TestPurgeWithAnEarlyCutoffTakesItsPositionAmongAnImportsRows` compares one import with two that the purge separates. It replaces an expected
  failure that asked for the rows' removal. `TestRetentionKeepsTheRowsThatAnImportHasWritten` has the message.
- **Cost.** None.

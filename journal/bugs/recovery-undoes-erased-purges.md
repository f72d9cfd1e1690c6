# A recovery marked purges undone that nobody had undone

State: fixed

**Found by:** a model that reviewed the design.

**How it showed:** After 256 undone purges in a shard, `recover` marked its older purges in the ledger, and restores returned their rows.

**Cause:** A shard keeps 256 IDs, so the successor reports older purges as possibly undone. The ledger stored that as a mark, and restores exempted every mark.

**Fix:** The ledger gets no such mark for a purge that followed the attachment, because each real undo has waited for it. Restores [exempt only named purges](partial-undo-restores-other-tenant.md).
The successor still reports those receipts as `undone`, which returns no row.

**Test:** `TestRecoveryMarksNoPurgeThatNobodyHasUndone` in `internal/simulation`.

**Cost:** None.

# A receipt said erased while a row that its batch had deleted by key was readable

State: fixed

**Found by:** a model that built a chat back end from the manual.

**How it showed:** A named batch erased one user: it range-deleted an index, and deleted a held message by key. `purge wait --require-empty` succeeded and named no hold, and `get --at` returned the message.

**Cause:** A receipt had only the spans of the range deletes, so only their watermarks and holds decided its state.

**Fix:** [The receipt lists the keys](../receipts-of-point-deletes.md). Those of earlier releases cannot be completed, because only a hash of their keys remains.

**Test:** `TestReceiptCoversThePointDeletesOfItsBatch` in `internal/cli`.

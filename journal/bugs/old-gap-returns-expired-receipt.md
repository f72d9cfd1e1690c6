# A recovery returned expired receipts and their names, if a hold had kept an old gap

State: fixed

**Found by:** a model tester of the [log gaps](lost-purge-reported-erased.md). No release has it.

**How it showed:** A legal hold kept the gap of a power loss. A later purge of other keys was erased, and its receipt expired. After `recover`, it was listed again,
and a new purge with its name said `Already run` and removed nothing.

**Cause:** The successor stored every receipt of the ledger since the start of the oldest gap.

**Fix:** From before the ends of the logs, it stores only those that a plan gives up.

**Test:** `TestRecoveryReturnsNoExpiredReceiptAfterAHeldLogGap` in `internal/simulation`. On three processes, the name stayed free.

**Cost:** None.

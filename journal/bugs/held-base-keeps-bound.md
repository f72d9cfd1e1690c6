# The nodes keep the bounds of a held span for as long as its backup

State: fixed

**Found by:** a model review of the siblings of [released-hold-keeps-key](released-hold-keeps-key.md), and reproduced in the simulation.

**How it showed:** A base was taken while a hold covered a row's prefix. The hold was released, and the row purged. Two deadlines after `erased`, the nodes' files had the prefix 436 times.
With the base after the release, they had none. No value remains.

**Cause:** The directory's `Attachment.cleared` lists the span of each base with held history, so that only the purges of that span name the repository. By reading, the span stays until the base
expires, which is within `--keep` of the release. The repository has the rows themselves until then.

**Fix:** From cluster version 7 the attachment has no span, and [each receipt stores](../stored-receipt-states.md) that it has left the repository.
An earlier attempt stored only one timestamp, so every purge since the hold named the repository until that base expired.

**Test:** `TestBaseWithHeldHistoryKeepsNoPurgedBoundOnTheNodes` and `TestReceiptLeavesTheBackupsBesideAHeldBase` in `internal/simulation`.

**Cost:** Under a legal hold, one empty row for each purge.

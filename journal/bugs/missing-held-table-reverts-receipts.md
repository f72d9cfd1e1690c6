# A held shard's missing table returns the erased receipts of other spans to `committed`

State: fixed

**Found by:** a model tester of the fix of [restart-reverts-erased-receipts](restart-reverts-erased-receipts.md). Release 0.12.0 has it too.

**How it showed:** A legal hold existed, and a later purge in another shard was `erased`. One node started without a table of the held shard. The receipt returned to `committed` with `restored_disk`,
and was dated after its deadline once the replica was repaired, in three of three runs. No row is affected.

**Cause:** The engine counts an absent table with its checkpoint's watermark, which is the hold's timestamp, for all keys. The directory takes that for an old disk.

**Fix:** An absent table [delays only further erasure](../stored-receipt-states.md): the report has second watermarks without it, and only those can show an old disk.
Limiting it to its checkpoint's span was rejected: a split shares tables, and [an absent one may return](lost-shard-replica-blocks-erasure.md).
A table that is present but unreadable still counts for all keys.

**Test:** `TestDamagedDiskKeepsOtherPurgesErased` in `internal/simulation`.

**Cost:** None.

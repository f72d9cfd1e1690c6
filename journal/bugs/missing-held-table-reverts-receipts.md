# A held shard's missing table returns the erased receipts of other spans to `committed`

State: open

- Group: Erasure and access
- Trigger: A node starts without a table of a held shard
- Effect: Erased purges of other spans, since the hold, are `committed` until the repair, and are then dated late
- Workaround: Keep the first `erased_timestamp` as evidence

**Found by:** a model tester of the fix of [restart-reverts-erased-receipts](restart-reverts-erased-receipts.md). Release 0.12.0 has it too.

**How it showed:** A legal hold existed, and a later purge in another shard was `erased`. One node started without a table of the held shard. The receipt returned to `committed` with `restored_disk`,
and was dated after its deadline once the replica was repaired, in three of three runs. No row is affected.

**Cause:** The engine counts an absent table with its checkpoint's watermark, which is the hold's timestamp, for all keys. The directory takes that for an old disk.

**Fix:** None was built. Limiting the table to its checkpoint's span was rejected by reading: a split shares tables, and [an absent one may return](lost-shard-replica-blocks-erasure.md), so a later purge could be `erased` too early.
Left to try: let a report distinguish files of unknown content, which only delay further erasure, from files that are known to be old. That changes the protocol, and would also fix [the damaged log](damaged-log-reverts-receipts.md).

**Test:** The expected failure `TestDamagedDiskKeepsOtherPurgesErased` in `internal/simulation`.

**Cost:** None.

# One damaged byte in a node's log returns every erased receipt to `committed`

State: open

- Group: Erasure and access
- Trigger: A node starts with a damaged log segment
- Effect: Every erased purge is `committed` until the repair, and is then dated late
- Workaround: Keep the first `erased_timestamp` as evidence

**Found by:** a model tester of the fix of [restart-reverts-erased-receipts](restart-reverts-erased-receipts.md). Release 0.12.0 has it too.

**How it showed:** A purge was `erased`. A node was killed, one byte of a later value in its log changed, and it restarted. The receipt returned to `committed` with `restored_disk`,
and was dated after its deadline once the log was repaired, in three of three runs. No file had the purged value.

**Cause:** Segments with an unreadable part get the watermark 0, because the unread entries may be of any age. The directory takes that for an old disk.

**Fix:** None was built. The segment's valid batches do not date the rest, which can be from an earlier use of the file. [The missing table](missing-held-table-reverts-receipts.md) has what is left to try.

**Test:** The expected failure `TestDamagedDiskKeepsOtherPurgesErased` in `internal/simulation`.

**Cost:** None.

# One damaged byte in a node's log returns every erased receipt to `committed`

State: partly fixed

- Group: Erasure and access
- Trigger: A node starts with a damaged log segment after a reboot, or restarts again before the repair
- Effect: Every erased purge is `committed` until the repair, and is then dated late
- Workaround: Keep the first `erased_timestamp` as evidence

**Found by:** a model tester of the fix of [restart-reverts-erased-receipts](restart-reverts-erased-receipts.md). Release 0.12.0 has it too.

**How it showed:** A purge was `erased`. A node was killed, one byte of a later value in its log changed, and it restarted. The receipt returned to `committed` with `restored_disk`,
and was dated after its deadline once the log was repaired, in three of three runs. No file had the purged value.

**Cause:** Segments with an unreadable part get the watermark 0, because the unread entries may be of any age. The directory takes that for an old disk.

**Fix:** If the last segment has the batch that the witness names, the log is no old copy, and its unreadable part [delays only further erasure](../stored-receipt-states.md).

**What is left:** Without a witness nothing dates that part, which can be from an earlier use of the file. Left to try: store the log's watermark in each segment's header.

**Test:** `TestDamagedDiskKeepsOtherPurgesErased` in `internal/simulation`. Its case with a reboot is expected to fail.

**Cost:** None.

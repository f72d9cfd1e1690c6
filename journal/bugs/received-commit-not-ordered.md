# A client's write can commit below the timestamp of a receipt or a failed precondition

State: fixed

**Found by:** a model tester of the clients, by reading.

**How it showed:** Only in tests: after such a response, the client's next write had a lower `after_timestamp`. If the other shard is ahead of the clocks, that write
commits below the received timestamp, as it did [after a feed's event](feed-timestamp-not-ordered.md).

**Cause:** No client took the timestamp of `PRECONDITION_FAILED` or of a listed receipt, and TypeScript took none from any receipt.

**Fix:** All three clients take them, and the Go client also those of `ScanVersions`. They skip a receipt that a recovery has given up: only the predecessor may have
issued its timestamp, and a cluster that refuses it would fail every later write of the client. A policy's timestamp is still not taken; no read shows policies at a timestamp.

**Test:** `received_timestamps_test.go` in `client`, `test_received_timestamps.py`, and `call-order.test.ts`.

**Cost:** One comparison for each receipt or version; not measured.

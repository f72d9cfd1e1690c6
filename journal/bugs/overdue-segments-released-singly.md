# Overdue log segments are released one at a time

State: fixed

**Found by:** the simulation, in long runs of seeds on another branch.

**How it showed:** With segments of 1 KiB, a node's log watermark was up to 38 s old, and a purge was not reported erased within 40 s.

**Cause:** Maintenance released the oldest segment only, every 100 ms.

**Fix:** It continues while the next sealed segment is past the erasure target and the last one was released. Segments that are merely aging
still go one at a time, which spreads their checkpoints.

**Test:** `TestAllOverdueSegmentsAreReleasedTogether` in `internal/store`.

**Cost:** None measured.

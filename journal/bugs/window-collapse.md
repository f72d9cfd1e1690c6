# Admission windows fall to their minimum behind long round trips

State: fixed

**Found by:** a model tester. No release has it.

**How it showed:** With round trips of 50 ms and a busy neighbor on each core, five nodes wrote 9,900 rows/s instead of 92,000. Without any overload, 28% of the scans without a limit failed.

**Cause:** A saturated window was its throughput times 40 ms, which shrinks without end once a request takes longer on links alone.

**Fix:** The target includes [the delay of links and disks](../admission.md#wrong-guesses). Long scans count as saturated only while they wait for workers, or the loop is full.

**Test:** `TestLongRoundTripsDoNotLowerTheThroughputOfASaturatedNode` in `internal/admission`.

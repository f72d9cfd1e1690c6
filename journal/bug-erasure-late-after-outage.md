# Erasure misses its deadline after an outage of all nodes that ends before it

State: open

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** With a deadline of 150 s, all nodes returned 25 s before it, and every disk still held the row at the deadline.

**Cause:** A new process cannot tell an outage from clocks that are ahead, so it follows the overdue time only after the step delay, which
is up to an hour. With fewer than three founders, one wrong clock can also put a shard up to a day ahead, and erasure waits for that time;
that part was not repeated.

**What is left:** No fix was attempted. Following the clocks at once would let wrong clocks end the history.

**Test:** `TestErasureMeetsItsDeadlineAfterAnOutageThatEndsBeforeIt` in `internal/simulation`.

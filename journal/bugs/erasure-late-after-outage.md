# Erasure misses its deadline after an outage of all nodes that ends before it

State: open

- **Found by** the project's own review.
- **Symptom.** With a deadline of 150 s and a history of 30 s, all nodes returned 25 s before the deadline, and every disk still held the row at it.
- **Cause.** A new process cannot tell an outage from clocks that are ahead, so it follows the overdue time only after the step delay,
  which is at most an hour and at most the history.
- **Why it stays.** The delay matters only if less than it remains until the deadline, and so less than the history. That is the
  case in which [no protocol keeps both promises](clock-step-shortens-history.md#what-is-left). Erasing at once would let one start with wrong clocks
  destroy the whole history for good, whereas waiting costs a bounded delay that the receipt reports.
- **Outside the proof.** If only the processes were down, as in the test, the machines' monotonic clocks could prove the outage. That needs a
  stored pair of clock readings for each boot, helps after no power loss, and was not built.
- **Two founders.** With one wrong clock of two, neither node can tell which is right, and waiting for agreement would make that one
  fault an outage. A shard can then be stamped ahead, and erasure waits for that time. This part was not repeated.
- **Test.** `TestErasureMeetsItsDeadlineAfterAnOutageThatEndsBeforeIt` in `internal/simulation`.

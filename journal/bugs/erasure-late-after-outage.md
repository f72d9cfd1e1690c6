# Erasure misses its deadline after an outage of all nodes that ends before it

State: partly fixed

- Group: Erasure and access
- Trigger: All machines are off until shortly before a deadline, or one of two nodes has a wrong clock
- Effect: Erasure is late by up to an hour, or by the clock's error
- Workaround: Leave a margin in `--erasure-deadline`

- **Found by** the project's own review.
- **Symptom.** With a deadline of 150 s and a history of 30 s, all nodes returned 25 s before the deadline, and every disk still held the row at it.
- **Cause.** A new process cannot tell an outage from clocks that are ahead, so it follows the overdue time only after the step delay,
  which is at most an hour and at most the history.
- **Why the rest stays.** The delay matters only if less than it remains until the deadline, and so less than the history. That is the
  case in which [no protocol keeps both promises](clock-step-shortens-history.md#what-is-left). Erasing at once would let one start with wrong clocks
  destroy the whole history for good, whereas waiting costs a bounded delay that the receipt reports.
- **Fix.** If one machine has not rebooted, its monotonic clock proves the outage. From cluster version 4, a new leader follows the part of the
  overdue time that the [elapsed time](../clock-history.md) proves at once, but [no further than the change files](stop-leaves-backup-gap.md). After a power loss of all machines, the delay stays.
- **Two founders.** With one wrong clock of two, neither node can tell which is right, and waiting for agreement would make that one
  fault an outage. A shard can then be stamped ahead, and erasure waits for that time. This part was not repeated.
- **Test.** `TestErasureMeetsItsDeadlineAfterAnOutageThatEndsBeforeIt`, and the expected failure
  `TestErasureMeetsItsDeadlineAfterAPowerLossThatEndsBeforeIt`, in `internal/simulation`.
- **Cost.** None.

# The checker can miss a lost row, and does not check failed preconditions

State: partly fixed

- Group: Gaps in the tests
- Trigger: A write has an unknown outcome, or a precondition fails
- Effect: The checker can miss a lost row, and does not check failed preconditions
- Workaround: None

**Found by:** the project's own review; the manual or the journal admitted it.

**How it showed:** By reading, and then in constructed histories that are illegal and passed.

**Cause:** The checker forgot a missing row if several deletes of unknown outcome could explain it. It let such a delete explain a read that had
ended before the delete was sent, so one timed-out purge could excuse earlier losses in its span. Any write of unknown outcome on a key
excused any `if_timestamp` on it. The history had no record of a failed precondition.

**Fix:**

- A write explains only the reads that ended after it was sent.
- A missing row keeps its list of explanations, which is narrowed again after the last read. If one remains, that write must have committed wholly,
  which can exclude it from other lists. If none remains, that is a violation.
- An `if_timestamp` that matches no known version needs a put of unknown outcome that can have that timestamp.
- In a complete history, a write of unknown outcome whose put was read must have met its precondition.
- In the simulation, a failed precondition must name a state that contradicts it, and that the key can have had during the call.

**Failed attempt:** The first version missed a row that vanished and returned under two point deletes, because a delete may share the put's timestamp
and win. It cannot once a read has returned the put.

**Cost:** The checker keeps up to 16,384 undecided absences.

**What is left:** The checker narrows each write separately, and does not search their combinations, which are exponentially many. Two deletes can
therefore explain three disappearances. It does not use the precondition of a write that no read returned, nor the deadline of a cutoff that no client
learned. The workload does not record why a write failed, and prunes its model, so on real processes a failed precondition still counts as a correct refusal.
A failed `if_not_purged` is not checked either.

**Test:** `internal/checker/unknown_outcomes_test.go`. `TestKnownBugCheckerMissesViolations` has four illegal histories that still pass, as expected failures.

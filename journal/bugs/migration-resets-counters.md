# The recipe for an online migration resets counters

State: fixed

**Found by:** a model tester of the manual.

**How it showed:** A counter of 42 got two adds in both stores. The target had 2, and the import counted the snapshot's row as superseded.

**Cause:** An add in the target starts from zero and stores an ordinary row, which no load replaces. The recipe sent every write to both stores.

**Fix:** The recipe repeats only results in the target: plain puts with the source's keys, and deletions. Adds go to the source until the end, when a
second load copies the final counters. Adding the snapshot's total to the target's is wrong, because both contain the adds between the start of the
double writes and the snapshot.

**Test:** `TestProcedureMigratesUnderConcurrentWrites` in `internal/cli`.

**Cost:** Adds pause while the counters are copied.

# A node that started with its clock after the year 2157 hung once the clock was corrected

State: fixed

**Found by:** a model tester of the replication core, on real processes.

**How it showed:** One node started 175 years ahead, and its clock was corrected. Its timers stopped, while `/livez` and `/readyz` still answered 200. No purge was reported erased.

**Cause:** Go gives such a time no monotonic reading, so the loop's monotonic time followed the wall clock for the life of the process.

**Fix:** The node refuses to start, and names the year. Reading the monotonic clock by a system call would have covered only the loop, not the libraries' deadlines.

**Test:** `TestLoopRefusesAStartTimeWithoutAMonotonicReading` in `internal/env/osenv`.

**Cost:** Such a node stays down until its clock is corrected and it is started again.

# After a forward step of most clocks and a restart, retention removes young rows

State: fixed

**Found by:** the project's own review. The manual stated the exception, and the tests exempted it.

**How it showed:** All clocks stepped a day forwards, and the nodes restarted. A policy of one minute removed a row that was seconds old.
Without a restart, the same followed after an hour.

**Cause:** Only the memory of a process knew of a step, and it accepted the step after an hour, whatever the policy's `--keep`.

**Fix:** Rows age in [elapsed time](../clock-history.md), which the directory stores. The filter that remains for the GC threshold also
accepted a second step together with the first; each now has its own delay.

**Test:** `TestRowsAgeInElapsedTime` and `TestWrongClocksRemoveNoYoungRow` in `internal/simulation`, where every seed now checks the age of removed
rows under wrong wall clocks. `TestStepFilterDelaysOnlyForwardSteps` in `internal/hlc`.

**Cost:** One small call a second from each node to the directory's leader, and one write of a setting every 10 s; not measured. A new process removes
nothing until it has reached the directory. [An outage of all machines delays retention](outage-delays-retention.md).

# One machine's reboot during a stop of all nodes delayed retention

State: fixed

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** All three nodes were stopped for 40 s, with right clocks, and only the machine of the directory's leader rebooted.
A row under a policy of 40 s was still readable 20 s after their start, although it was due.

**Cause:** Only the directory's leader stored its machine's uptime with the [elapsed time](../clock-history.md). The other machines had
measured the outage, but their new processes could not use that.

**Fix:** Each node sends its boot with its exchange, and the leader stores the last 16.

**Test:** `TestRetentionKeepsItsLagWhileOneMachineHasNotRebooted` in `internal/simulation`.

**Cost:** About 20 bytes in each exchange, and for each stored boot. Not measured.

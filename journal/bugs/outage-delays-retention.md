# After all machines were off, rows and backup files expire late

State: unfixable

**Found by:** a model developer, while fixing [the removal of young rows](clock-step-removes-young-rows.md).

**How it showed:** All machines were off for a minute, with right clocks. A row under a policy of one minute stayed for about a minute after their start,
although it was due.

**Cause:** No monotonic clock has measured the outage, so it is no part of the [elapsed time](../clock-history.md). Earlier rows and files stay longer
by its length and up to 10 s, and only rows [raise an alert](late-retention-raises-no-alert.md). The same holds if all processes stop, and the 16 machines that last reported reboot.

**Fix:** None covers both of these runs, in which a row is written under a policy that keeps it for K:

1. All machines are switched off for K. Their clocks are right.
2. They reboot at once, and all wall clocks are then K ahead.

Every node has the same disk, clocks and messages in both, and acts alike. The first run must remove the row within the lag, and the second must keep it for K.
A late removal can be made up for, by `delete-range --written-before` or a shorter `--keep`, and an early one cannot. So the row stays.

**Test:** The expected failure `TestRetentionKeepsItsLagAfterAllMachinesWereOff` in `internal/simulation`. `TestRowsAgeInElapsedTime` has the second run.

**Cost:** None.

# After all machines were off, rows and backup files expire late

State: unfixable

- Group: Erasure and access
- Trigger: All machines are off together
- Effect: Earlier rows under a policy, and backup files, expire later by the outage's length; only rows raise an alert
- Workaround: Remove due rows with `delete-range --written-before`.

**Found by:** a model developer, while fixing [the removal of young rows](clock-step-removes-young-rows.md).

**How it showed:** All machines were off for a minute, with right clocks. A row under a policy of one minute stayed for about a minute after their start,
although it was due.

**Cause:** No monotonic clock has measured the outage, so it is no part of the [elapsed time](../clock-history.md). Earlier rows and files stay longer
by its length and up to 10 s, and only rows [raise an alert](late-retention-raises-no-alert.md). The same holds if all processes stop, and the machines that
[the last write of the history names](late-survivor-removes-young-rows.md) reboot or return too late.

**Fix:** None covers both of these runs, in which a row is written under a policy that keeps it for K:

1. All machines are switched off for K. Their clocks are right.
2. They reboot at once, and all wall clocks are then K ahead.

Every node has the same disk, clocks and messages in both, and acts alike. The first run must remove the row within the lag, and the second must keep it for K.
A late removal can be made up for, by `delete-range --written-before` or a shorter `--keep`, and an early one cannot. So the row stays.

**Failed attempt:** A leader on a rebooted machine took the outage's length from the wall clocks, as 0.9.0 did in effect. The first run then passed, and both cases of
`TestRowsAgeInElapsedTime` with a reboot of all machines failed. A hardware clock or the kernel's synchronization status cannot separate the runs:
a wrong one is how the second run arises.

**Test:** The expected failure `TestRetentionKeepsItsLagAfterAllMachinesWereOff` in `internal/simulation`. `TestRowsAgeInElapsedTime` has the second run.

**Cost:** None.

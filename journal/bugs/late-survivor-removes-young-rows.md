# A node that starts late after an outage makes a step of the clocks remove young rows

State: partly fixed

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** Four nodes stopped for 60 s, and the machines of the three voters rebooted. Those started, took a row under a policy of 60 s, and their
clocks stepped forwards by an hour. The row stayed until the fourth node started, and was then removed at an age of under 20 s.

**Cause:** The rebooted nodes continue the [elapsed time](../clock-history.md) without the outage. The fourth has measured it, and `Tracker.mergeHistory`
raises their elapsed time by its length. Their observations since the reboot keep their offsets and end times, so the step seems older by the outage,
and stops counting. Rows go early by at most the smaller of the outage and the step. By the code, backup files do too.
[Storing the boots of 16 machines](leader-reboot-delays-retention.md) lets any of them cause this, instead of only a past leader of the directory.

**Fix:** A leader that stores a step drops the boots that were not reported since its last write, so a late node adopts the cluster's elapsed time.
Its first write after a reboot keeps them, because that step may be the outage. A step during a second outage therefore still removes young rows.
By the code, so does a node that has kept running behind a partition, or that starts before the step is stored. For a complete fix, a rise of the elapsed time must lower the offsets observed since the reboot, and raise their end times, by the same amount.
The history does not record which those are. Shifting all of them would delay every earlier row by the outage.

**Test:** `TestLateNodeWithAnOldBootRemovesNoYoungRow` and the expected failure `TestLateNodeRemovesNoYoungRowAfterAStepDuringASecondOutage` in `internal/simulation`.

**Cost:** After such a step, the outage [delays earlier rows](outage-delays-retention.md) although one machine has measured it.

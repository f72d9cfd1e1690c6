# A node that starts late after an outage makes a step of the clocks remove young rows

State: fixed

**Found by:** a model tester of the fixes for wrong clocks.

**How it showed:** Four nodes stopped for 60 s, and the machines of the three voters rebooted. Those started, took a row under a policy of 60 s, and their
clocks stepped forwards by an hour. The row stayed until the fourth node started, and was then removed at an age of under 20 s.
In the simulation, a node that had kept running behind a partition did the same.

**Cause:** The rebooted nodes continued the [elapsed time](../clock-history.md) without the outage. The fourth had measured it, and copies merged to the higher
elapsed time. That also aged the observations since the reboot, so the step stopped counting.

**Fix:** Copies no longer merge. A machine's uptime ages only the stored snapshot that names its boot, and later observations stay in the monotonic time of the
node that holds them. So the late node still ends the delay of the earlier rows, and changes no later row's age.

**Failed attempt:** Release 0.10.0 dropped the silent boots when it stored a step. That missed a step during a second outage, a partitioned node,
and a node that starts before the step is stored.

**Test:** `TestLateNodeRemovesNoYoungRowAfterAStepDuringASecondOutage`, `TestNodeThatHasMeasuredAnOutageRemovesNoYoungRow`, `TestLateNodeEndsTheDelayOfAnOutage`
and `TestSuspensionOfOneMachineDelaysNoRow` in `internal/simulation`, and the model `TestNoCutoffCoversAYoungRow` in `internal/purge/clockhistory`.

**Cost:** An outage counts only if a machine that has not rebooted reported in the 2 s before the last write, and returns before a second leader of the directory
has written. Otherwise it [delays earlier rows](outage-delays-retention.md). No format changes. Nodes of 0.10.0 keep the bug until they are upgraded.

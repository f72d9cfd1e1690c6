# The directory refused every report of a machine that was restored with its memory

State: fixed

**Found by:** a model review of the [fix for delayed reports](delayed-report-regression.md).

**How it showed:** In a simulated cluster, a node whose erasure epoch was set back never had a report accepted again. The directory would therefore not see the
purged rows on its restored disk, and the node received no records until it restarted or the directory changed its leader.

**Cause:** The process keeps its boot ID, so its reports looked like delayed ones. Only an accepted report teaches it a later epoch.

**Fix:** The refusal has its own error code. A node sends one report at a time, so only a restored process still waits for that answer. It then forgets its epoch and
changes the boot ID in its reports, and the directory treats it as a new process.

**Test:** `TestServiceAcceptsTheReportsOfAMachineRestoredWithItsMemory` in `internal/directory`. No real machine was restored.

**Cost:** The restore counts as one restart of the node.

# Under a hold, a restart returns erased purges of other spans to `committed`

State: fixed

**Found by:** a model tester of the core.

**How it showed:** A hold existed, and a later purge of another span was `erased`. A node restarted on its intact disk with a longer `--erasure-deadline`, or with a
clock that was behind. For 5 s the receipt said `committed` and blamed a restored disk, and its time of erasure then stayed after the deadline.

**Cause:** A report names the span of a file only if the file is below the node's erasure target. Any other file lowers the watermark of all keys. The service
compares the report with the cluster's watermarks, so the target must be at least their base. It followed the node's flags, its clock and a cached base of any age,
so the first report gave the hold's timestamp for all keys.

A sibling needed no restart. A node's report let a round pass the hold, and its clock stepped back before it learned the result.

**Fix:** The watermarks that the service compares no longer depend on the target. They name the span of every file below an upper bound of the cluster's base:

- until the process has the directory's records, that is every file, whatever keeps it behind;
- afterwards the bound is the highest of the recorded base and of the bases that the node gave to the last two rounds.

Each key gets a watermark that is still true and no lower than before, and the service is unchanged. The input of the rounds is unchanged too, so the cluster record gains no span.

**Rejected, by reading:** Writing the cache file for each new watermark leaves a window before the write. Ignoring a first report, or asking for a second one, misses a
restored disk whose node stops at once. Naming every span in every report costs an idle node with thousands of shards a sort for each report.

**Not covered, by reading:** A round that ended with the previous process's report may still be in its write when the new process receives the records. The second report then
relies on the target again. In the simulation the first answer had corrected the target by then, with a wrong flag and with a wrong clock.

**Tests:** in `internal/simulation`, `TestRestartUnderAHoldKeepsOtherPurgesErased`, `TestFallingErasureTargetUnderAHoldIsNoRegression` and
`TestRestartDuringTheWriteOfARoundIsNoRegression` fail without the fix. `TestRestoredDiskIsDetectedUnderAHoldWithAnEarlierClock` passes with and without it.
The tester's script on real processes shows an unchanged receipt with either trigger.

**Cost:** A starting node's reports name the spans of all files that are older than its log, as they already did after a long outage. That is about two keys for each replica, not measured.
By count, a report would reach the limit of 64 MiB at 4,096 replicas on one node whose bounds all have the maximum of 8 KiB. No format changes.
A node of an earlier release still has the bug when it restarts.

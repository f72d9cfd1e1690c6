# After a recovery, placement allocated memory for every skipped node ID

State: open

A model tester of the log's repair ran one `recover` that included the directory, and added a node, which got an ID of about 600,000. The idle directory leader then allocated
33 MiB/s, and grew from 33 to 140 MiB. After eight recoveries it allocated 269 MiB/s and used 88% of a core. No answer was wrong.

**Cause.** [The fix for a node between two recoveries](bug-node-between-recoveries.md) skips up to a million node IDs. `placement.Topology` and the planner index slices by node ID, and are built for every plan.

**Recommended design.** Use maps by node ID in both.

**Test.** `TestPlannerSizeDoesNotDependOnNodeIDs` is expected to fail.

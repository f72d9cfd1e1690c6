# After a recovery, placement allocated memory for every skipped node ID

State: fixed

A model tester of the log's repair ran one `recover` that included the directory, and added a node, which got an ID of about 600,000. The idle directory leader then allocated
33 MiB/s, and grew from 33 to 140 MiB. After eight recoveries it allocated 269 MiB/s and used 88% of a core. No answer was wrong.

**Cause.** [The fix for a node between two recoveries](node-between-recoveries.md) skips up to a million node IDs. `placement.Topology` and the planner indexed slices by node ID, and are built for every plan.

**Fix.** Both use maps by node ID.

**Test.** `TestPlannerSizeDoesNotDependOnNodeIDs` failed before. Six processes, one with the ID 1,269,383, now allocate 0.1 MiB/s each and stay within 34 MiB.

**Cost.** In one short run on a loaded machine, the planner's four benchmarks took 8% to 40% longer: 28 ms instead of 20 ms for `BenchmarkMakePlan/1000`.

# After a restart, the first change file waited for up to 8 s

State: fixed

**Found by:** a model developer, when an unrelated change shifted the timing of a simulation test. It was not run on real processes.

**How it showed:** After a power loss of all nodes, the coverage resumed too late on two of 40 seeds.

**Cause:** A round that began before the node had compared its clock with its peers' was skipped, and the next came only at the next common time.

**Fix:** The round starts as soon as the node has a reference time.

**Test:** `TestChangeFilesResumeAfterAPowerLossWithoutReadingTheLedger` in `internal/simulation`, unchanged. It passes on all 40 seeds.

**Cost:** Up to one more change file for each start of a node.

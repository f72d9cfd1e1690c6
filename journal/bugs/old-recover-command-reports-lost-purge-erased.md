# The `recover` of an earlier release founded a successor that reported a lost purge as `erased`

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** At cluster version 6, the voters of a shard served on disks from before a purge, and the command of 0.11.0 or 0.9.0 ran `recover`. After `recover finish`, `purge wait` exited with 0
and the purged row was readable, in three of three runs. The current command reports that purge `given_up`.

**Cause:** The command makes the plan, and nodes accepted any that was well-formed. An earlier one omits what it does not know, such as the gaps of a log.

**Fix:** Each request states the highest cluster version that its sender knows, and a node with a higher pinned version refuses it. That includes the first survey, so no node freezes.
A request without a version counts as version 3, that of 0.9.0. The command of 0.12.0 is therefore refused too, although its plans are complete.

**Test:** `TestNodeRefusesTheRecoveryOfACommandBelowItsClusterVersion` in `internal/cli`, which failed before the fix. In the reproduction, the command of 0.11.0 exits with 2, and the current one gives the purge up.

**Cost:** From cluster version 4, a recovery needs the command of 0.13.0 or later. Each request reads one small file.

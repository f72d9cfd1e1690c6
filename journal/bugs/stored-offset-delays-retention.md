# With right clocks, a logged offset delays all retention at a later election

State: open

**Found by:** a model tester of the fix of [unreported-clock-step-removes-young-rows](unreported-clock-step-removes-young-rows.md), which caused it. No release has it.

**How it showed:** All nodes restarted, and a shard took a write before the directory had a quorum. Another machine led that shard 45 s later, after an earlier failover
or after the writer had reported to the directory. The rows of another shard were removed 49 to 55 s late, in 4 of 4 runs.

**Cause:** An offset in a machine's uptime stays in the shard until a leader commits its removal, which needs both quorums. Each new leader on another machine took it as just made,
and reported that as a step backwards.

**Test:** `TestLoggedOffsetOfRightClocksDelaysNoRow` in `internal/simulation`.

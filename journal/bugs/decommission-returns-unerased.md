# `node decommission` succeeds while an unreachable node holds rows

State: fixed

**Found by:** two model testers of the operator's tools, independently.

**How it showed:** A node was paused as its last replica left. The command exited with 0, although the node's files held rows.

**Cause:** The command waited for the erasure of reachable nodes only.

**Fix:** It waits for every node, and names an unreachable one with the remedy. `status` warns of removed nodes that are not erased.

**Test:** `TestDecommissionWaitsForAnUnreachableNodeThatIsNotErased` in `internal/cli`.

**Cost:** The decommission of a dead node waits until its disk is declared destroyed; `--no-wait` returns at once.

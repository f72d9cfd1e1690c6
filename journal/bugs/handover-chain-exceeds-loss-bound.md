# Leadership passes through each node that has lost the repository, so a disaster loses over 30 s

State: fixed

**Found by:** a model tester of the operator's tools.

**How it showed:** The S3 server refused three nodes of five. Each became the leader in turn, and took 12 s to notice. The restore lacked 35 s.

**Cause:** A node without a leadership counted as having written. A new leader also waited up to 8 s for the next round, so a late handover and one slow call passed 30 s.

**Fix:** While a peer is restricted, a node without a leadership probes too: at once, and then every 12 s. All affected nodes therefore restrict themselves together. A node that begins to lead
a shard that has missed a round starts one within 1 s. In ten handovers on real processes, a working node led after at most 14 s.

**Test:** `TestNodesThatLeadNothingNoticeTheirFaultWithTheLeader` and `TestNewLeaderWritesTheChangesOfAMissedRoundAtOnce` in `internal/simulation`.

**Cost:** While a node is restricted, each idle node that watches it asks for up to nine probes every 12 s. A late handover adds one change file.

# During a rolling upgrade, a restarted node's latest reads hung for 10 s and failed

State: fixed

**Found by:** a model tester of the [third fix of the scans' order](known-scan-order.md#third-fix), which caused it. No release has it.

**How it showed:** A node of a 0.10.0 cluster restarted on the new build. Its reads of a busy span of two shards ended with
`node 3 does not know the operation of a shard request`.

**Cause:** Until a node has read the directory, it assumes that the cluster may have every gate. It sent suspensions to leaders of the old release, and repeated them until the timeout.

**Fix:** The [leader that runs the rounds](slow-gateway-stalls-healthy-shards.md) decides, and suspends only if its shard has logged version 5. The gateway's request also has an
operation that every release knows. After an answer to that, or from a leader that knows of a lower version, the read continues as it does below version 5.

The only other gate that a node assumes is `StalledReads`. It adds a field that an earlier release ignores. The other gates of version 5 follow a version that is known.

**Test:** `TestRestartedGatewaySuspendsNothingBelowClusterVersion5` in `internal/simulation`. The reproduction with a paused directory failed in each restart before,
and its longest page now takes 0.7 s.

**Cost:** A read whose keys change waits while its first shard is below version 5 and that shard's leader cannot rule out version 5. That lasts from a finalization
until the shard logs it, and from the leader's own restart until it reads the directory.

# A full leader hands over although no quorum has space, and latest reads stop

State: fixed

**Found by:** a model tester of the writes. `c2d327b` has it too.

**How it showed:** Another program left 2 MB on each disk of an idle cluster. The leader changed, and latest gets and scans timed out.

**Cause:** The leader chose a successor by the disk state of its last response, which was old, and did not check that a quorum had space.
The followers refused the successor's first entry, so it confirmed no read.

**Failed attempt:** Only waiting for a quorum with space [used up the space for the next start](full-leader-cannot-restart.md). Handing over
regardless after any command deferred the outage to the next step of the GC threshold.

**Fix:** The leader asks its followers again, and hands over only once a quorum has answered that it can log more. The
[log budget](full-leader-cannot-restart.md) bounds its log meanwhile, and lets a successor commit its first entry.

An idle follower also contacts its leader when it begins to refuse writes. The first purge used to be logged on the old state, and timed out instead of
failing with `DISK_FULL`.

**Test:** `TestFullLeaderKeepsServingWhileNoQuorumHasSpace`, `TestShardWithoutAQuorumWithSpaceServesGetsAfterACommand` and
`TestIdleShardRefusesTheFirstRangeDeleteAfterItsDisksFill` in `internal/store`. The reproduction on five processes passes.

**Cost:** The handover of an idle shard starts 200 ms later.

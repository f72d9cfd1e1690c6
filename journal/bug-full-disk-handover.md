# A full leader hands over although no quorum has space, and latest reads stop

State: partly fixed

**Found by:** a model tester of the writes. `c2d327b` has it too.

**How it showed:** Another program left 2 MB on each disk of an idle cluster. The leader changed, and latest gets and scans timed out.

**Cause:** The leader chose a successor by the disk state of its last response, which was old, and did not check that a quorum had space.
The followers refused the successor's first entry, so it confirmed no read.

**Fix:** The leader asks its followers again, and hands over only once a quorum has answered that it has space.

**What is left:** A leader that logs a command, such as a seal or its periodic GC threshold, still hands over without that quorum. So the fix
only defers the outage, by at most about an eighth of `--history`. Keeping the leadership
regardless [used up the space for its next start](bug-full-leader-cannot-restart.md).

**Test:** `TestFullLeaderKeepsServingWhileNoQuorumHasSpace` in `internal/store`. `TestShardWithoutAQuorumWithSpaceServesGetsAfterACommand` has the
remainder as an expected failure.

**Cost:** The handover of an idle shard starts 200 ms later. A leader that fails while a majority is this full
[still has no successor that serves](bug-full-disk-first-page.md).

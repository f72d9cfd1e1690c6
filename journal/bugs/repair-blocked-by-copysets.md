# Two full or stopped nodes leave a shard unrepaired beside a free node

State: fixed

**Found by:** the project's own review, in a unit test at `128b67c`.

**How it showed:** In a model of eight nodes, one was leaving, and two others filled after the copysets had replaced it. A shard kept its voter on the leaving
node, although another node had space.

**Cause:** A repair moved a shard only to a listed copyset. Copysets keep their full and stopped members, and each one needed one of the two.

**Fix:** If no copyset can receive the shard, the planner replaces a leaving voter with any node that can, within the zone limit.

**Test:** `TestRepairUsesAFreeNodeThatNoUsableCopysetHas` in `internal/placement`. It was not run on real processes.

**Cost:** The shard moves again later, to return to a copyset.

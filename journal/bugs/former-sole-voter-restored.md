# The simulation expected a former sole voter to start on an old disk by itself

State: fixed

**Found by** seed 11738 at `7f236b0`, which reported that a node "stopped although its disk is sound". The expectation was the simulation's error.

**Cause.** The cluster began with one founder. A disk was copied while its node was the only voter of a shard, and restored after that shard had five.
The node was behind its witness and knew no peer, so it [refused to start](absent-file-erases-log.md), as the manual says. That profile damages no
disk for this reason, but the restore after an erasure ignored it.

**Fix.** In clusters with missing founders, the simulation takes the documented step for such a copy: it creates `accept-data-loss`. The restore
and every check stay. With that step the seed passes: the node records its loss and forms no group of its own.

**Test.** That seed, at that commit. Later commits give it another schedule.

**Cost.** None in the product. An operator who restores a backup from before a cluster grew must take the same step.

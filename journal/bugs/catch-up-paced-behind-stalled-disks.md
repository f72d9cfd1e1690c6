# A catch-up stayed paced although commits waited for it

State: fixed

**Found by:** a model tester, who read [the pacing of a catch-up](../zone-return.md).

**How it showed:** The disks of two followers stalled while another one caught up. With a backlog of 16 MiB in the store's simulation, writes stopped for 1.34 s. They now stop for 0.35 s.

**Cause:** A catch-up is paced only while a quorum exists without it. That quorum counted every live follower, also one that could not log.

**Fix:** It counts no follower that is slow, stalled or out of space.

**Test:** `TestCatchUpIsNotPacedWhileTheOtherFollowersCannotLog`.

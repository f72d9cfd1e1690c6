# A full leader spends the space for its next start, and then cannot start

State: partly fixed

**Found by:** a model tester of splits and disks.

**How it showed:** A leader had 2 MiB free, and two followers were as full or down. About 600 latest scans of two shards took its last byte.
Its next start exited with `no space left on device`. No data was lost.

**Cause:** Each such scan logs an entry for its timestamp. The handover was the only bound on a leader's log, and
[a fix](bug-full-disk-handover.md) had made it wait for a quorum with space.

**Fix:** In the last sixteenth of the reserve, a leader logs no entry for a read. Once it logs any other entry, it hands over without waiting for
that quorum, as it did before.

**What is left:** A leader none of whose followers has space has no successor, and still logs the commands that are never refused, such as seals and GC thresholds.
By reading, `c2d327b` does so too. Withholding them was not attempted: some of them free space.

**Test:** `TestFullLeaderKeepsTheSpaceForItsNextStart` in `internal/store`, with the remainder as an expected failure.

**Cost:** While such a node leads a shard, reads above the shard's last entry fail, including latest scans of several shards. That also holds for a
cluster of one node.

# The ballast frees nothing once root has filled an ext4 volume

State: open

**Found by:** a model tester of the environment of a node.

**How it showed:** A process of root filled the volumes of three nodes that ran as their own user. They released 32 MiB of ballast each, gained no
byte, refused purges, and did not start again.

**Cause:** ext4 reserves 5% of its blocks for root, and freed blocks refill that reserve first. `retryWithBallast` assumes that the node can allocate
what it has freed.

**Fix:** None was tried. The node could reuse allocated files, by renaming spare segments into place, instead of freeing blocks.

**Test:** The expected failure `TestNodeStartsAfterRootHasFilledTheReservedBlocks` in `internal/store`. Its file system in memory holds more than its
capacity, as such a volume does for an unprivileged user.

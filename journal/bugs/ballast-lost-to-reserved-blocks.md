# The ballast frees nothing once root has filled an ext4 volume

State: open

- Group: Outages and crashes
- Trigger: A process of root fills an ext4 volume, and the node runs as another user
- Effect: The node loses its ballast, cannot purge, and does not start again
- Workaround: Free space; prevent it with `tune2fs -m 0` or a dedicated volume

**Found by:** a model tester of the environment of a node.

**How it showed:** A process of root filled the volumes of three nodes that ran as their own user. They released 32 MiB of ballast each, gained no
byte, refused purges, and did not start again.

**Cause:** ext4 reserves 5% of its blocks for root, and freed blocks refill that reserve first. `retryWithBallast` assumes that the node can allocate
what it has freed.

**Fix:** None yet. Preallocated files that are renamed into place were tried with a script, not in the node. It ran as an unprivileged user on 512 MiB of ext4 that root had
filled, with spares of 1 MiB from `FALLOC_FL_KEEP_SIZE`:

| Operation | Result |
|---|---|
| Append 4 KiB to an ordinary file, such as the active segment or the manifest | `ENOSPC` |
| Rename a spare into place, write 64 KiB, and append 64 KiB | Works |
| Truncate it to its own size, as a start does with each segment, and append | `ENOSPC`: the other 896 KiB went to root |
| Truncate a used spare to zero, and write | `ENOSPC` |
| Erase a used spare with `FALLOC_FL_ZERO_RANGE`, and write | Works, but the file keeps its size |
| Remove a ballast of 4 MiB, and write a new file | `ENOSPC` |

So empty spares last for a fixed number of starts, and do not help a running node. A fix needs a pool whose files never shrink, for segments, tables, the manifest and
the state files. Each reader must then accept trailing zeros, and each removal must erase the file durably before it returns to the pool.

A ballast that also covers root's reserve was only reasoned about. It takes 5% of the volume for each node, 50 GB of 1 TB, and root can use that again once it is released.

**Test:** The expected failure `TestNodeStartsAfterRootHasFilledTheReservedBlocks` in `internal/store`. Its file system in memory holds more than its
capacity, as such a volume does for an unprivileged user.

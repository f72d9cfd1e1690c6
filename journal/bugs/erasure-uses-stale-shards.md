# The erasure of a person misses versions if a node that is cut off lists the shards

State: open

**Found by:** a model tester of the fixes for the manual. No release before 0.12.0 has this script.

**How it showed:** One of three nodes was cut off from its peers, the tenant's shard split, and another tenant's export held one part. Where the client asked that node for the partitions,
the script exported both shards from the higher GC threshold, and `purge undo` then returned the person's rows. That was 12 of 34 erasures, in three runs.

**Cause:** `ListPartitions` answers from the node's cached routes if the directory does not answer. That suffices for feeds, but
[the script](erasure-misses-rows-of-lagging-shard.md) needs every bound.

**Fix:** None was built. Refusing the call would keep consumers from starting while the directory has no quorum, and would not cover a split during the script.
`export --versions` could instead start each shard at its own threshold, which would replace the script's division. The script stays, because its predecessors missed rows without a fault.

**Test:** The expected failure `TestIsolatedNodeListsNoOutdatedPartitions` in `internal/simulation`. It shows the outdated list, not the script.

**Cost:** None.

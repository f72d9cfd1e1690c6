# A returning replica overwrote a recovered shard with its snapshot

State: fixed

A model tester of suspected bugs found it. After a `recover` that gave up a split, one returning node sent its snapshot to the leaderless
recovered replicas. Later writes vanished, and later purges were undone. Its generation and index were higher, and snapshots were accepted in
any term. The [epochs of a recovery](recover-replica-diverges.md) fix it, at the cost given there.
`TestGivenUpSplitDoesNotReplaceTheRecoveredShard` shows it.

# One recovery gave up a split and also recovered its child

State: fixed

**Found by** a model tester of recovery. The parent's voters had lost a split, and the child had moved to other nodes. `recover` said that
it discards the child, but permitted both shards. Two shards then owned the same keys: a later put was lost, and a purge was
reported as erased while the child kept its rows.

**Cause.** A child counted as given up only if its epoch was below the parent's, and both recoveries ran in the same second.

**Fix.** The status has no permit for a shard that its parent's recovery discards. A child can still be recovered while the parent's
nodes are unreachable, so the stores, the directory and the route caches compare [lineages](epoch-wrong-clock.md) instead of epochs. The
epoch of the split alone would not do: a recovered child can split again. Clients from before lineages compare only generations, and can keep
the route of such a child until they restart.

**Tests.** `TestRecoveredChildOfAGivenUpSplitIsRemoved` in `internal/store`, and `TestStatusHasNoPermitForAShardThatARecoveryWouldDiscard` in
`internal/server`. Both failed without the fix. The reproduction passes, also with its check of the erasure.

**Cost.** That of the lineages.

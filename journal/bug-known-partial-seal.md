# A failed purge with a seal left its spans sealed and its rows in place

State: partly fixed

The manual admitted it, and a model tester who checked a record of requests showed it by killing the serving node 1 to 15 ms into the call.

**Cause.** The seal, the cutoff and the write were separate steps that only the serving node remembered.

**Fix.** The purge is one two-phase write, even within one shard. A prepared part holds back the puts and the removals of seals in its spans.
The home shard waits for the puts that were prepared earlier, and decides above them. The cutoff is the commit timestamp minus 1, so no message
carries it, and resolving a part adds its seal. Each shard checks the fence when it prepares. An entry with `seal` and no cutoff marks the new
form: older entries always have a cutoff, and replay as before.

Rejected on paper: a durable intent that the home shard rolls forward, because a removal on one shard then forces a partial result; and letting
the prepare of a put wait for the purge, which deadlocks with the purge's wait for that put's other parts. It aborts instead.

**Still open.** `seal create` and `seal remove` are atomic only on each shard. They remove no row, and a rerun completes them. They would need
prepared parts without range deletes, which was not attempted.

**Tests.** `TestInterruptedSealedPurgeIsWholeOrAbsent` kills nodes at each request in turn. Also `TestSealedPurgeThatAShardRefusesChangesNothing`,
`TestUndecidedSealedPurgeHoldsBackPutsAndRemovals` and `TestChildOfASplitHoldsBackThePutsOfAnUndecidedSealedPurge`. The checker treats a purge that
was not applied as sealing nothing. Five mutants each fail a test: no wait for prepared puts, no check in a plain write, in a prepare or in a
removal, and sealing parts not indexed after a split. The last survived until the test of the split was added.
`TestInterruptedChangeOfSealsIsWholeOrAbsent` is expected to fail.

**Cost.** A new meaning for log entries. If the home shard loses its quorum during the commit, puts in the spans wait for it on the other shards
too, as reads do. Speed was not measured.

# A failed change of seals, or purge with a seal, was partly applied

State: fixed

The manual admitted it, and a model tester who checked a record of requests showed it by killing the serving node 1 to 15 ms into a purge:
the spans were sealed, and the rows remained. A failed `seal create` or `seal remove` changed only some shards.

**Cause.** The seal of each shard, the cutoff and the write were separate steps that only the serving node remembered.

**Fix of the purge.** It is one two-phase write, even within one shard. A prepared part holds back the puts and the removals of seals in its spans.
The home shard waits for the puts that were prepared earlier, and decides above them. The cutoff is the commit timestamp minus 1, so no message
carries it, and resolving a part adds its seal. Each shard checks the fence when it prepares. An entry with `seal` and no cutoff marks the new
form: older entries always have a cutoff, and replay as before.

**Fix of `seal create` and `seal remove`.** Each is the same write, with a `seal_change` in place of range deletes, so it blocks no read.
Opposite changes of a key wait for each other on their home shard, and abort on a participant, so all shards apply them in one order. A prepared
removal holds back the puts of the keys that it would unseal, so nobody sees it half resolved. An abort uses up a request ID, but a client repeats
one ID for the whole call. The node therefore derives a series of IDs from it, and uses each only after the previous one has aborted.

Rejected on paper:

- A durable intent that the home shard rolls forward: a removal on one shard then forces a partial result.
- Letting the prepare of a put wait for the purge: that deadlocks with the purge's wait for the put's other parts.
- Range deletes with a flag that keeps the rows: any code that missed the flag would delete them.

**Tests.** `TestInterruptedSealedPurgeIsWholeOrAbsent` and `TestInterruptedChangeOfSealsIsWholeOrAbsent` kill nodes at each request in turn. The other
tests of `internal/simulation/atomic_seal_test.go` cover refusals, splits, opposite changes, half-resolved changes and a paused home leader.
On three real nodes with 24 shards, killing the serving node during the call left a partial seal in 1 of 24 trials before the fix, and in none of 24 after it.
The checker treats a purge that was not applied as sealing nothing. Seven mutants each fail a test: no wait for prepared puts, no check in a plain
write, in a prepare or in a removal, sealing parts not indexed after a split, no conflict of opposite changes, and a removal that holds back no put.

**Cost.** New meanings for log entries, and the field `seal_change`. A change of seals logs four entries on its home shard and up to three on each
other one, where it logged one or two. If the home shard loses its quorum during the commit, puts in the spans wait for it on the other shards too.
A change of seals is refused while a shard refuses all writes for lack of space. Speed was not measured.

# A hold or administration call took effect after its caller's revocation

State: fixed

The security page admitted this. A call was authorized once, on arrival, and a revocation waited only for reads, writes, seals and releases.

**Fix.** A [fenced change](../fences.md) carries the version of the roles that authorized it, and the directory refuses it if they have changed.
The node then authorizes the call again, so an unrelated change of roles costs only a retry. A revocation waits for the calls whose effect
lies outside that write: drains, transfers, splits, `recover` and `upgrade finalize`. Waiting for hold calls too was rejected, because a
user with a long queue of them could then block its own revocation. A move or pre-split that has begun continues, and a message of an
awaited call that has already timed out inside the cluster is not recalled.

**Tests.** `TestRevocationRefusesDelayedFencedChange`, `TestQueuedHoldsFollowChangesOfRoles`.

**Later.** The wait for those administration calls [went with the confirmation by every node](../revocation.md#shards-log-the-version).

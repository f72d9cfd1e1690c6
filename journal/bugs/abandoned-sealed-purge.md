# An abandoned purge with a seal removed the rows written since

State: fixed

A model tester of suspected bugs paused a leader that had received a purge with a seal. The call timed out, a rerun and `seal remove`
succeeded, and ten puts were acknowledged. The node resumed, sealed the span again and removed all ten. A timed-out `CreateSeal` or
`RemoveSeal` could likewise reverse later calls, which a model tester of the clients showed with the Python client.

**Cause.** The node fixed the fence when it ran the request, and fixed a new one whenever a shard refused it. A second gap needed no
refusal: a pause between the seal and the cutoff.

**Fix.** The caller fixes the fence, and only the caller replaces it, after `STALE_FENCE` ([design](../fences.md)). Before that answer the
purge's ID is cancelled, so two IDs cannot both commit. After it has fixed the cutoff, the node logs the seal again under the same fence,
which proves that no shard was unsealed meanwhile. The first idea was to use the seal's timestamp as the cutoff. That is wrong for two
shards: one can be sealed late, after the other was unsealed and written.

**Tests.** `TestAbandonedSealedPurgeKeepsLaterRows`, `TestDelayedChangeNeverUndoesALaterOne`, `TestSealedPurgeKeepsItsFenceUntilThatIsStale`,
`TestChangeKeepsItsFenceUntilThatIsStale` and `test_change_of_seals_replaces_a_stale_fence`.

**Cost.** One more round trip for each change of seals, and one more log entry on each shard of a purge; not measured.
[A request without a fence](unfenced-sealed-purge.md) is refused.

The second logging of the seal was later replaced by [an atomic commit](known-partial-seal.md).

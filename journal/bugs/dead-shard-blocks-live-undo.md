# A live undo waited for every shard

State: fixed

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** While an unrelated shard had no quorum, `backup restore --live --undo` printed nothing, and had not ended after 90 s.

**Cause:** It waited until all shards had published their receipts, because any may be the home of a purge.

**Fix:** It asks all shards, but needs an answer only from those of its span. If the ledger then lacks a named purge, the refusal names the shard's error.

**What is left:** A purge that also covers an unavailable shard reaches the ledger only after the outage. Until then, a name or a policy stands only for its purges in the ledger.
The loads themselves [can still wait for every shard](unrelated-shard-blocks-import.md). On real processes, the returned row was counted as `superseded`, as after a repeated load.

**Test:** `TestLiveUndoNeedsOnlyTheShardsOfItsSpan` in `internal/simulation`.

**Cost:** During an outage, the check and the first page each wait 2 s for the unavailable shard.

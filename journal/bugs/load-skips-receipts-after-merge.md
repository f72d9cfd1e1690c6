# After a merge, a load may not wait for the receipt of a purge of the source's keys

State: fixed

**Found by:** a model reviewer of the state that outlasts a merge, by reading.

**How it showed:** It was not reproduced on a cluster. It needs a source whose timestamps lag behind its target's, a cross-shard purge
of its keys in that gap, and a receipt that a third shard has not published when the merged shard's GC threshold passes the purge.

**Cause:** A node remembers, by shard ID, through which timestamp the receipts of a shard's purges are published. The target of a merge
keeps its ID, so that timestamp then also stood for the source's keys.

**Fix:** The key includes the shard's merge generation, so the first load after a merge waits again.

**Test:** `TestLoadWaitsForReceiptsAgainAfterAMerge` in `internal/load`.

**Cost:** One more wait for receipts after a merge; not measured.

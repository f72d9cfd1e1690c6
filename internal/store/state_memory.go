package store

// maxUnpublishedStateBytes bounds the deduplication results and tombstones that a replica's next checkpoint or split writes anew.
const maxUnpublishedStateBytes = 4 << 20

// stateMemory describes the deduplication results and tombstones of all replicas. They cannot be evicted,
// so they take up to an eighth of the block cache, and then up to three quarters of the write buffers.
type stateMemory struct {
	resultBytes, tombstoneBytes int64
	// cacheBytes is what they have taken from the block cache.
	cacheBytes int64
}

// chargeStateMemory updates maintenance.state, and checkpoints the replicas that have much unpublished state.
func (store *Store) chargeStateMemory() {
	var state stateMemory
	for local := range store.listReplicas() {
		machine := local.replica.GetMachine()
		results := machine.GetResultStats()
		tombstoneBytes, unpublishedBytes := machine.GetTree().EstimateTombstoneBytes()
		state.resultBytes += results.MemoryBytes
		state.tombstoneBytes += tombstoneBytes
		if results.UnpublishedBytes+unpublishedBytes > maxUnpublishedStateBytes {
			local.replica.RequestCheckpoint()
		}
	}
	budgets, totalBytes := &store.options.Budgets, state.resultBytes+state.tombstoneBytes
	state.cacheBytes = min(totalBytes, budgets.BlockCacheBytes/8) // Indexes and the minimum of decoded blocks may need the rest.
	store.engine.ReserveCacheBytes(state.cacheBytes - store.maintenance.state.cacheBytes)
	store.maintenance.state = state
	store.maintenance.compactions.stateBufferBytes.Store(min(totalBytes-state.cacheBytes, budgets.WriteBufferBytes*3/4))
}

// getBufferBudget returns the present limit of the write buffers. It is safe for concurrent use.
func (store *Store) getBufferBudget() int64 {
	return store.options.Budgets.WriteBufferBytes - store.maintenance.compactions.stateBufferBytes.Load()
}

package store

// fail reports the first fatal error, and stops every replica. The process may run on for some time, but
// the store logs, applies, serves and checkpoints nothing from the next cycle on.
func (store *Store) fail(err error) {
	if store.hasFailed {
		return
	}
	store.hasFailed = true
	// The caller may be inside a Raft step, which a replica's Close must not interrupt.
	store.options.Loop.Post(store.stopAllReplicas)
	store.options.OnFailure(err)
}

// stopAllReplicas leaves the files as they are, for the next start.
func (store *Store) stopAllReplicas() {
	for local := range store.listReplicas() {
		store.stopReplica(local, func() {})
	}
}

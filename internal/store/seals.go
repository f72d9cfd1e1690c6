package store

// CountSeals returns the number of seals in the shards that this node leads.
func (store *Store) CountSeals() (sealCount int) {
	for local := range store.listReplicas() {
		if state := local.replica.GetState(); local.replica.GetStatus().IsLeader {
			sealCount += state.Seals.GetCount() + len(state.OwnedSeals)
		}
	}
	return sealCount
}

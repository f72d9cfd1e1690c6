package store

// CountSeals returns the number of seals in the shards that this node leads.
func (store *Store) CountSeals() (sealCount int) {
	for local := range store.listReplicas() {
		if seals := local.replica.GetState().Seals; seals != nil && local.replica.GetStatus().IsLeader {
			sealCount += seals.GetCount()
		}
	}
	return sealCount
}

package store

// TransferAroundCutLinks moves each leadership for which another voter reaches more of the shard's replicas.
func (store *Store) TransferAroundCutLinks() {
	for local := range store.listReplicas() {
		local.replica.TransferAroundCutLink()
	}
}

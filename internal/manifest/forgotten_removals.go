package manifest

import "maps"

// ForgetRemovals durably drops the records of removed replicas for which isForgotten holds. After an error, open the manifest again.
func (manifest *Manifest) ForgetRemovals(isForgotten func(shardID, replicaID uint64) bool) error {
	manifest.fileMutex.Lock()
	defer manifest.fileMutex.Unlock()
	if manifest.failure != nil {
		return manifest.failure
	}
	manifest.stateMutex.Lock()
	maps.DeleteFunc(manifest.removals, isForgotten)
	manifest.stateMutex.Unlock()
	return manifest.rewriteFile()
}

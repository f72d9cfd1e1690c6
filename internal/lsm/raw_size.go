package lsm

// GetMaxRawBytes returns an upper bound of the uncompressed keys and values in the tree, or zero
// after Close. It does no I/O.
func (tree *Tree) GetMaxRawBytes() uint64 {
	tree.mutex.Lock()
	defer tree.mutex.Unlock()
	if tree.view == nil {
		return 0
	}
	byteCount := uint64(tree.bufferBytes)
	for _, live := range tree.view.tables {
		byteCount += live.file.RawBytes
	}
	return byteCount
}

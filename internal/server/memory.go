package server

// getRuntimeLimit returns the Go memory limit of a node. The resident part of the executable is outside
// that limit, and the heap passes it by what is allocated during a collection.
func getRuntimeLimit(memoryBytes int64) int64 {
	const executableBytes, smallNodeBytes, maxHeadroomBytes = 24 << 20, 128 << 20, 256 << 20
	if memoryBytes <= smallNodeBytes { // A lower limit would approach the sum of the budgets.
		return memoryBytes - memoryBytes*executableBytes/smallNodeBytes
	}
	return memoryBytes - executableBytes - min((memoryBytes-smallNodeBytes)/12, maxHeadroomBytes)
}

// GetStoreMemoryBytes returns the part of a node's memory from which the store's budgets are derived. The rest is for
// what does not shrink with the node: the executable, the runtime, connections and the buffers of compactions. Without
// that reserve, a small node's live heap reaches getRuntimeLimit, and garbage collection then takes half of the CPU.
func GetStoreMemoryBytes(memoryBytes int64) int64 {
	const reservedBytes = 56 << 20
	return max(memoryBytes-reservedBytes, memoryBytes/2)
}

package env

// GetCoreCount returns how many goroutines a node may use before its loop runs. It is 1 in the simulation.
func GetCoreCount(executor Executor) int {
	if parallel, isParallel := executor.(interface{ GetCoreCount() int }); isParallel {
		return parallel.GetCoreCount()
	}
	return 1
}

package server

import (
	"fmt"
	"math"
	"syscall"

	"github.com/wilvane/tidemark/internal/store"
)

const (
	// minDescriptorLimit leaves room for the log's segments, the tables being written and the peers of a small cluster.
	minDescriptorLimit = 256
	// maxOpenTableCount covers 3.5 TB of full tables.
	maxOpenTableCount = 65536
)

// getDescriptorLimit returns the process's limit of open files, or an error if a node cannot run within it.
func getDescriptorLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	if limit.Cur < minDescriptorLimit {
		return 0, fmt.Errorf("the limit of open files (ulimit -n) is %d, but a node needs at least %d", limit.Cur, minDescriptorLimit)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}

// makeStoreBudgets divides the node's memory and descriptors. Clients may hold two thirds of the descriptors,
// and cached tables get half of the rest.
func makeStoreBudgets(memoryBytes int64, descriptorLimit int) *store.Budgets {
	budgets := store.DivideMemory(GetStoreMemoryBytes(memoryBytes))
	budgets.OpenTableCount = min(descriptorLimit/6, maxOpenTableCount)
	return &budgets
}

package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/store"
)

func TestFullBudgetsLeaveSpaceForGarbage(t *testing.T) {
	// A loaded node has about 20 MiB of runtime memory beside its heap objects, and 15 MiB of objects outside the budgets.
	const unbudgetedBytes = 35 << 20
	for memoryBytes := int64(128 << 20); memoryBytes < 1<<40; memoryBytes += memoryBytes / 8 {
		budgets := store.DivideMemory(GetStoreMemoryBytes(memoryBytes))
		usedBytes := unbudgetedBytes + memoryBytes/budgetShare + budgets.BlockCacheBytes +
			budgets.PageCacheBytes + budgets.WriteBufferBytes + budgets.EntryCacheBytes + budgets.ProposalBytes
		require.Less(t, usedBytes, getRuntimeLimit(memoryBytes)*5/6, "memoryBytes is %d", memoryBytes)
	}
}

func TestRuntimeLimitLeavesSpaceForTheExecutable(t *testing.T) {
	for memoryMiB, expectedMiB := range map[int64]int64{64: 52, 128: 104, 512: 456, 65536: 65256} {
		require.Equal(t, expectedMiB, getRuntimeLimit(memoryMiB<<20)>>20)
	}
}

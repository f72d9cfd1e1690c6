package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPayloadOutlastsRestartsAndIsVerifiedOnlyWithTheWitness(t *testing.T) {
	harness := newHarness(t, 1)
	harness.restart(1)
	harness.log.SetPayload(secondKey, "first")
	harness.log.SetPayload(secondKey, "second")
	harness.waitUntilIdle()
	requirePayload := func(expected string, isExpectedVerified bool) {
		t.Helper()
		require.NoError(t, harness.openLog())
		harness.log.OpenGroup(firstKey, 1, 1)
		require.Empty(t, harness.log.ListUnopenedGroups())
		actual, isVerified := harness.log.OpenPayload(secondKey)
		require.Equal(t, expected, actual)
		require.Equal(t, isExpectedVerified, isVerified)
		harness.log.FinishRecovery()
		harness.waitUntilIdle()
	}
	requirePayload("second", true)
	requirePayload("second", true)
	harness.witness = &MemoryWitness{}
	requirePayload("second", false)
	requirePayload("second", false)
	harness.log.SetPayload(secondKey, "")
	harness.waitUntilIdle()
	requirePayload("", false)
}

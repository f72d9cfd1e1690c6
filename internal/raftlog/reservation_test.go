package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func startWithReservation(t *testing.T) *harness {
	harness := newHarness(t, 1)
	harness.restart(1)
	require.True(t, harness.log.ReserveGroup(secondKey, 42))
	harness.waitUntilIdle()
	return harness
}

func TestReservationIsVerifiedOnlyWithTheWitness(t *testing.T) {
	for _, hasWitness := range []bool{true, false} {
		harness := startWithReservation(t)
		if !hasWitness {
			harness.witness = &MemoryWitness{}
		}
		require.NoError(t, harness.openLog())
		require.NoError(t, harness.openLog())
		require.Equal(t, HardState{Term: 5, Commit: 10, IsVerified: hasWitness, RejoinTimestamp: 42}, harness.log.OpenGroup(secondKey, 10, 5).GetHardState())
	}
}

func TestUnusedReservationIsNeitherALossNorARemoval(t *testing.T) {
	harness := startWithReservation(t)
	require.NoError(t, harness.openLog())
	harness.log.OpenGroup(firstKey, 1, 1)
	require.Empty(t, harness.log.FinishRecovery())
	harness.waitUntilIdle()

	require.NoError(t, harness.openLog())
	group := harness.log.OpenGroup(secondKey, 10, 5)
	require.False(t, group.WasRemoved())
	require.False(t, group.GetHardState().IsVerified)
}

func TestOpenedOrRemovedGroupIsNoReservation(t *testing.T) {
	harness := startWithReservation(t)
	harness.log.OpenGroup(secondKey, 10, 5)
	harness.log.CancelReservation(secondKey)
	require.False(t, harness.log.ReserveGroup(secondKey, 43))
	harness.waitUntilIdle()

	require.NoError(t, harness.openLog())
	harness.log.OpenGroup(firstKey, 1, 1)
	require.Equal(t, []GroupKey{secondKey}, harness.log.FinishRecovery())
	harness.waitUntilIdle()
	harness.restart(1)
	require.False(t, harness.log.ReserveGroup(secondKey, 43))
}

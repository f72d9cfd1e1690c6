package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSendWindowHalvesOncePerOverloadAndRecovers(t *testing.T) {
	var window sendWindow
	for tag := range uint64(100) {
		window.recordResponse(tag, 100, true)
	}
	require.Equal(t, initialWindowSize/2, window.getSize())
	for tag := uint64(100); tag < 200; tag++ {
		window.recordResponse(tag, tag+1, true)
	}
	require.Equal(t, minWindowSize, window.getSize())
	for range maxWindowSize * responsesPerIncrease {
		window.recordResponse(200, 201, false)
	}
	require.Equal(t, maxWindowSize, window.getSize())
}

func TestSendWindowFollowsTheHighestAnsweredTag(t *testing.T) {
	var pending pendingCalls
	for range 5 * initialWindowSize {
		pending.calls = append(pending.calls, &call{})
	}
	countSendable := func() (count int) {
		for taken, _ := pending.takeUnsent(nil); len(taken) > 0; taken, _ = pending.takeUnsent(nil) {
			count += len(taken)
		}
		return count
	}
	require.Equal(t, initialWindowSize, countSendable())
	require.False(t, pending.isCongested(maxBacklogTime))
	require.True(t, pending.isCongested(maxBacklogTime+1))
	pending.removeCall(9)
	require.Equal(t, 10, countSendable(), "the nine stalled calls do not hold the window")

	// Calls that ended before they were sent take no part of it.
	for tag := pending.unsentTag; tag < 3*initialWindowSize; tag++ {
		pending.removeCall(tag)
	}
	pending.removeCall(10)
	require.Equal(t, 1, countSendable())
}

package osenv

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoopKeepsItsProcessorOnlyWhileItIsBusyWithoutOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	loop := startLoop(t)
	waitUntilDedicated := func(expected bool, runCycle func()) {
		for deadline := time.Now().Add(time.Minute); loop.isDedicated.Load() != expected; {
			require.True(t, time.Now().Before(deadline))
			require.NoError(t, loop.Call(runCycle))
		}
	}
	waitUntilDedicated(true, func() {})
	runtime.GC()
	waitUntilDedicated(false, loop.RequestYield)
	waitUntilDedicated(true, func() {})
	waitUntilDedicated(false, func() { time.Sleep(rateWindow) })
}

func TestWakeEndsEachWaitOutsideTheRuntime(t *testing.T) {
	poller, err := newPoller()
	require.NoError(t, err)
	defer poller.close()
	poller.detachFromRuntime()
	for range 2 {
		poller.wake()
		poller.collectEvents(0)
		require.Len(t, poller.events, 1)
		poller.collectEvents(0)
		require.Empty(t, poller.events)
	}
}

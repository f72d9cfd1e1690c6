//go:build race

package virtualtime

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// processorMutex keeps a parallel test from restoring GOMAXPROCS during another's bubble.
var processorMutex sync.Mutex

// RunTest is synctest.Test on one processor. All timers of a bubble share one race context, so the detector
// can abort if two goroutines run expired timers at once (https://go.dev/issue/78156).
func RunTest(t *testing.T, test func(*testing.T)) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

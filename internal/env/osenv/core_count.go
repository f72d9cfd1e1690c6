package osenv

import (
	"runtime"
	"sync"
)

var getCoreCount = sync.OnceValue(func() int {
	configuredCount := runtime.GOMAXPROCS(0)
	runtime.SetDefaultGOMAXPROCS()
	return runtime.GOMAXPROCS(configuredCount)
})

// GetCoreCount returns the cores that the process's affinity mask and cgroup allowed at the first call. It ignores the
// variable GOMAXPROCS, which differs between the equal nodes of a local cluster.
func GetCoreCount() int { return getCoreCount() }

package osenv

import (
	"hash/fnv"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// readMachineBoot returns the boot for a monotonic clock that started at origin, or the zero value if Linux does not identify it.
func readMachineBoot(origin time.Time) env.MachineBoot {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var uptime unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) != nil {
		return env.MachineBoot{}
	}
	startUptime := time.Duration(uptime.Nano()) - time.Since(origin)
	// A time namespace shifts the uptime. A kernel without them has no such file.
	namespaceOffsets, _ := os.ReadFile("/proc/self/timens_offsets")
	hash := fnv.New64a()
	_, _ = hash.Write(append(bootID, namespaceOffsets...))
	return env.MachineBoot{ID: hash.Sum64() | 1, StartUptime: startUptime}
}

// GetMachineBoot implements env.Loop.
func (loop *Loop) GetMachineBoot() env.MachineBoot { return loop.boot }

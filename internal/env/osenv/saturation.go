package osenv

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	saturationSampleInterval, urgentSampleInterval = 500 * time.Millisecond, 200 * time.Millisecond
	// maxWaitShare is the time that threads may wait for a core, relative to the time that they run.
	maxWaitShare = 0.5
)

// saturationMeter tells from the kernel's scheduler statistics whether the process lacks cores.
type saturationMeter struct {
	mutex             sync.Mutex
	sampleTime        time.Time
	runTime, waitTime time.Duration
	isSaturated       atomic.Bool
}

// IsSaturated implements env.Executor. It describes the time between its last two samples, and is false
// on a kernel without scheduler statistics.
func (executor *Executor) IsSaturated() bool {
	executor.saturation.updateSample(saturationSampleInterval)
	return executor.saturation.isSaturated.Load()
}

// WasSaturated returns the last result of IsSaturated without waiting for the kernel, and starts a newer sample.
func (executor *Executor) WasSaturated() bool {
	meter := &executor.saturation
	if meter.mutex.TryLock() {
		if time.Since(meter.sampleTime) >= urgentSampleInterval {
			go meter.updateSample(urgentSampleInterval)
		}
		meter.mutex.Unlock()
	}
	return meter.isSaturated.Load()
}

func (meter *saturationMeter) updateSample(maxAge time.Duration) {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if now := time.Now(); now.Sub(meter.sampleTime) >= maxAge {
		meter.sampleTime = now
		meter.addSample(readSchedulerTimes())
	}
}

// addSample takes the totals of all threads, which fall when a thread ends.
func (meter *saturationMeter) addSample(runTime, waitTime time.Duration) {
	if runTime > meter.runTime {
		meter.isSaturated.Store(float64(waitTime-meter.waitTime) > maxWaitShare*float64(runTime-meter.runTime))
	}
	meter.runTime, meter.waitTime = runTime, waitTime
}

// readSchedulerTimes returns how long the process's threads have run, and have waited for a core.
func readSchedulerTimes() (runTime, waitTime time.Duration) {
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat") // The pattern is valid.
	for _, path := range paths {
		var threadRunTime, threadWaitTime time.Duration
		content, _ := os.ReadFile(path) // The thread may have ended.
		if _, err := fmt.Sscan(string(content), &threadRunTime, &threadWaitTime); err == nil {
			runTime, waitTime = runTime+threadRunTime, waitTime+threadWaitTime
		}
	}
	return runTime, waitTime
}

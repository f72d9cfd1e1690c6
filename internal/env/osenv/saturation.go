package osenv

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	saturationSampleInterval = 500 * time.Millisecond
	// maxWaitShare is the time that threads may wait for a core, relative to the time that they run.
	maxWaitShare = 0.5
)

// saturationMeter tells from the kernel's scheduler statistics whether the process lacks cores.
type saturationMeter struct {
	mutex             sync.Mutex
	nextSampleTime    time.Time
	runTime, waitTime time.Duration
	isSaturated       bool
}

// IsSaturated implements env.Executor. It describes the time between its last two samples, and is false
// on a kernel without scheduler statistics.
func (executor *Executor) IsSaturated() bool {
	meter := &executor.saturation
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if now := time.Now(); now.After(meter.nextSampleTime) {
		meter.nextSampleTime = now.Add(saturationSampleInterval)
		meter.addSample(readSchedulerTimes())
	}
	return meter.isSaturated
}

// addSample takes the totals of all threads, which fall when a thread ends.
func (meter *saturationMeter) addSample(runTime, waitTime time.Duration) {
	if runTime > meter.runTime {
		meter.isSaturated = float64(waitTime-meter.waitTime) > maxWaitShare*float64(runTime-meter.runTime)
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

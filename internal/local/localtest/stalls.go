package localtest

import (
	"fmt"
	"os"
	"regexp"
	"sync/atomic"
	"time"
)

// stallMonitor measures how long the machine delays this process, to explain a failure. It decides no result.
type stallMonitor struct {
	longestTimerDelay, longestSync atomic.Pointer[stall]
}

type stall struct {
	duration time.Duration
	endTime  time.Time
}

func (longest *stall) String() string {
	if longest == nil {
		return "not measured"
	}
	return fmt.Sprintf("%v, until %s", longest.duration.Round(100*time.Microsecond), longest.endTime.Format("15:04:05.000"))
}

// startStallMonitor measures until the process ends.
func startStallMonitor() *stallMonitor {
	monitor := &stallMonitor{}
	go monitor.measureTimers()
	go monitor.measureSyncs()
	return monitor
}

// recordStall needs one writer for each value of longest.
func recordStall(longest *atomic.Pointer[stall], duration time.Duration) {
	if previous := longest.Load(); previous == nil || duration > previous.duration {
		longest.Store(&stall{duration, time.Now()})
	}
}

func (monitor *stallMonitor) measureTimers() {
	const interval = 20 * time.Millisecond
	for {
		startTime := time.Now()
		time.Sleep(interval)
		recordStall(&monitor.longestTimerDelay, time.Since(startTime)-interval)
	}
}

func (monitor *stallMonitor) measureSyncs() {
	const interval = 250 * time.Millisecond
	file, err := os.CreateTemp(diskDirectory, "tidemark-sync-probe-")
	if err != nil {
		return
	}
	defer file.Close()
	for err = os.Remove(file.Name()); err == nil; time.Sleep(interval) {
		startTime := time.Now()
		_, err = file.WriteAt([]byte{0}, 0)
		if err == nil {
			err = file.Sync()
		}
		recordStall(&monitor.longestSync, time.Since(startTime))
	}
}

func (monitor *stallMonitor) String() string {
	return fmt.Sprintf("longest scheduler delay: %v; longest sync in %s: %v; pressure of the last minute: CPU %s, I/O %s",
		monitor.longestTimerDelay.Load(), diskDirectory, monitor.longestSync.Load(), readPressure("cpu"), readPressure("io"))
}

var pressurePattern = regexp.MustCompile(`^some .*avg60=([0-9.]+)`)

// readPressure returns the share of time in which some task of the machine waited for resource.
func readPressure(resource string) string {
	content, _ := os.ReadFile("/proc/pressure/" + resource)
	if match := pressurePattern.FindSubmatch(content); match != nil {
		return string(match[1]) + "%"
	}
	return "unknown"
}

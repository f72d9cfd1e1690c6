package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	idleSampleInterval = 100 * time.Millisecond
	// Cores that are idle for under minIdleShare of the time are saturated.
	minIdleShare = 0.1
)

// idleMeter follows the idle time of the cores on which the process may run. Threads also wait for cores on a machine
// that is half idle, so that wait is no sign of saturation. See journal/admission.md.
type idleMeter struct {
	sampleTime  time.Time
	isSaturated atomic.Bool
	// mutex guards last, which is the previous sample.
	mutex sync.Mutex
	last  procfs.CPUStat
}

// lacksCores describes the time between the last two samples. It is for the loop, and does not block.
func (meter *idleMeter) lacksCores() bool {
	if age := time.Since(meter.sampleTime); age >= idleSampleInterval {
		if meter.sampleTime = time.Now(); age > time.Second {
			meter.isSaturated.Store(false)
		}
		go meter.takeSample()
	}
	return meter.isSaturated.Load()
}

func (meter *idleMeter) takeSample() {
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	var allowed unix.CPUSet
	stat, err := readKernelStat()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	var sample procfs.CPUStat
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) { // Programs of a low priority would yield their time.
			idleTime := times.Idle + times.Iowait + times.Nice
			sample.Idle, sample.User = sample.Idle+idleTime, sample.User+sumCoreTimes(times)-idleTime
		}
	}
	meter.isSaturated.Store(sample.Idle-meter.last.Idle < minIdleShare*(sumCoreTimes(sample)-sumCoreTimes(meter.last)))
	meter.last = sample
}

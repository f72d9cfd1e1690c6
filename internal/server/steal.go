package server

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const stealSampleInterval = time.Second

// stealMeter follows the time that the machine's hypervisor takes from it.
type stealMeter struct {
	nextSampleTime time.Time
	// last is the previous sample, and shareBits the result as a float64.
	last      atomic.Pointer[procfs.CPUStat]
	shareBits atomic.Uint64
}

// getStolenShare returns the stolen share of the time between the last two samples. It is for the loop, and does not block.
func (meter *stealMeter) getStolenShare() float64 {
	if now := time.Now(); now.After(meter.nextSampleTime) {
		meter.nextSampleTime = now.Add(stealSampleInterval)
		go meter.takeSample()
	}
	return math.Float64frombits(meter.shareBits.Load())
}

func readKernelStat() (procfs.Stat, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fileSystem.Stat()
}

func sumCoreTimes(stat procfs.CPUStat) float64 {
	return stat.User + stat.Nice + stat.System + stat.IRQ + stat.SoftIRQ + stat.Steal + stat.Idle + stat.Iowait
}

func (meter *stealMeter) takeSample() {
	stat, err := readKernelStat()
	if err != nil {
		return
	}
	if last := meter.last.Swap(&stat.CPUTotal); last != nil {
		meter.shareBits.Store(math.Float64bits(computeStolenShare(*last, stat.CPUTotal)))
	}
}

func computeStolenShare(start, end procfs.CPUStat) float64 {
	if totalTime := sumCoreTimes(end) - sumCoreTimes(start); totalTime > 0 {
		return min(max((end.Steal-start.Steal)/totalTime, 0), 1)
	}
	return 0
}

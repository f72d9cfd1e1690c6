package main

import (
	"errors"

	"github.com/prometheus/procfs"
)

// The counters that addProcessCounters adds to a node's metrics. Each is in seconds.
const (
	userCounter, kernelCounter, runQueueCounter = "proc_user", "proc_kernel", "proc_run_queue"
	busyCounter, stealCounter, machineCounter   = "machine_busy", "machine_steal", "machine_total"
)

// diskReadCounter is in bytes.
const diskReadCounter = "proc_read_bytes"

// addProcessCounters adds the times of a process and of this machine to values.
func addProcessCounters(values map[string]float64, processID int) error {
	const ticksPerSecond = 100
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	process, err := files.Proc(processID)
	if err != nil {
		return err
	}
	times, processError := process.Stat()
	machine, machineError := files.Stat()
	threads, threadError := files.AllThreads(processID)
	values[userCounter], values[kernelCounter] = float64(times.UTime)/ticksPerSecond, float64(times.STime)/ticksPerSecond
	if transfers, err := process.IO(); err == nil { // A kernel may lack these counters.
		values[diskReadCounter] = float64(transfers.ReadBytes)
	}
	cpu := machine.CPUTotal
	values[busyCounter], values[stealCounter] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
	values[machineCounter] = values[busyCounter] + cpu.Steal + cpu.Idle + cpu.Iowait
	for _, thread := range threads {
		// A thread may have ended.
		if statistics, err := thread.Schedstat(); err == nil {
			values[runQueueCounter] += float64(statistics.WaitingNanoseconds) / 1e9
		}
	}
	return errors.Join(processError, machineError, threadError)
}

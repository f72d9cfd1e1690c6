package simulation

import "time"

// maxSkippedTime bounds the sum of injectExpiredTimeouts. Nodes extrapolate their peers' wall time with the
// monotonic clock, so timestamps may end up that far ahead, and erasure waits for them.
const maxSkippedTime = 25 * time.Second

func injectClockJump(target *machine, duration time.Duration) {
	random := target.cluster.random
	offset := drawDuration(random, 50*time.Millisecond, 20*time.Second) * drawElement[time.Duration](random, -1, 1)
	if (target.index == 0 || target.cluster.hasLargeClockErrors) && random.IntN(2) == 0 {
		offset *= 5000 // Up to a day.
	}
	target.cluster.printEvent("the clock of node %d is off by %v", target.id, offset)
	target.setClockOffset(offset)
	target.cluster.scheduleEnd(duration, target.resetClock)
}

// freeze suspends the machine. After resume, its monotonic and wall clocks continue from where they stopped.
func (machine *machine) freeze() (resume func()) {
	startTime, resumeProcess := machine.cluster.getTime(), machine.process.Freeze()
	return func() {
		machine.setClockOffset(machine.clockOffset - (machine.cluster.getTime() - startTime))
		resumeProcess()
	}
}

func injectFreeze(target *machine, duration time.Duration) {
	resume := target.freeze()
	target.cluster.scheduleEnd(duration, func() {
		resume()
		target.cluster.scheduleEnd(duration, target.resetClock)
	})
}

// injectClockStep steps all clocks together, as a wrong time server does. They keep their skew.
func injectClockStep(target *machine, duration time.Duration) {
	cluster := target.cluster
	step := drawDuration(cluster.random, 100*time.Millisecond, 15*time.Second) * drawElement[time.Duration](cluster.random, -1, -1, 1)
	if cluster.hasLargeClockErrors && cluster.random.IntN(2) == 0 {
		step *= 5000
	}
	cluster.printEvent("all clocks are off by %v", step)
	for _, machine := range cluster.machines {
		machine.resetClock()
		machine.setClockOffset(machine.clockOffset + step)
		cluster.scheduleEnd(duration, machine.resetClock)
	}
}

// injectExpiredTimeouts advances the monotonic clock of one node or all. To their timeouts, the
// faults in progress have then lasted that much longer.
func injectExpiredTimeouts(target *machine, _ time.Duration) {
	cluster := target.cluster
	cluster.skipTime(drawElement(cluster.random, []*machine{target}, cluster.listRunning()),
		drawDuration(cluster.random, 2*time.Second, maxSkippedTime))
}

func (cluster *cluster) skipTime(machines []*machine, duration time.Duration) {
	duration = min(duration, maxSkippedTime-cluster.skippedTime)
	cluster.skippedTime += duration
	cluster.printEvent("  the monotonic time of %d nodes advances by %v", len(machines), duration)
	for _, machine := range machines {
		machine.process.AdvanceMonotonicTime(duration)
	}
}

// scaleTimeouts gives a new process the seed's timeouts, until the faults end. Every timeout is divided by
// the rate of the process's monotonic clock, and the timers of a quarter of the durations are then extended.
func (machine *machine) scaleTimeouts() {
	cluster, process := machine.cluster, machine.process
	if cluster.clockRate > 1 && cluster.isFaultPhase() {
		process.SetClockRate(cluster.clockRate - cluster.random.IntN(cluster.clockRate/2+1))
		cluster.scheduleEnd(cluster.faultsEnd, func() { process.SetClockRate(1) })
	}
	if cluster.timerSalt != 0 {
		process.SetTimerExtension(func(delay time.Duration) time.Duration {
			hash := hashNumber(cluster.timerSalt, uint64(delay))
			if hash%4 != 0 || delay <= 0 || !cluster.isFaultPhase() {
				return delay
			}
			return delay + min(delay*time.Duration(1+hash>>8%8), cluster.faultsEnd-cluster.getTime())
		})
	}
}

package simenv

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

var (
	defaultCycleLatency  = Latency{Min: time.Microsecond, Max: 200 * time.Microsecond}
	defaultTaskLatencies = [env.TaskClassCount]Latency{
		env.TaskLog:        {Min: 100 * time.Microsecond, Max: 2 * time.Millisecond, TailProbability: 0.01, TailMax: 20 * time.Millisecond},
		env.TaskApply:      {Min: 5 * time.Microsecond, Max: 500 * time.Microsecond, TailProbability: 0.01, TailMax: 10 * time.Millisecond},
		env.TaskRead:       {Min: 5 * time.Microsecond, Max: 500 * time.Microsecond, TailProbability: 0.01, TailMax: 10 * time.Millisecond},
		env.TaskLogRead:    {Min: 5 * time.Microsecond, Max: 500 * time.Microsecond, TailProbability: 0.01, TailMax: 10 * time.Millisecond},
		env.TaskFlush:      {Min: time.Millisecond, Max: 20 * time.Millisecond, TailProbability: 0.02, TailMax: 200 * time.Millisecond},
		env.TaskBackup:     {Min: 100 * time.Microsecond, Max: 10 * time.Millisecond, TailProbability: 0.01, TailMax: 500 * time.Millisecond},
		env.TaskInspect:    {Min: 100 * time.Microsecond, Max: 20 * time.Millisecond},
		env.TaskBackground: {Min: time.Millisecond, Max: 50 * time.Millisecond, TailProbability: 0.02, TailMax: 500 * time.Millisecond},
	}
)

// timeSlice is that of the Linux scheduler.
const timeSlice = 3 * time.Millisecond

// Process is one boot of a node or client. It implements env.Loop and env.Executor. A restart is
// a new Process.
type Process struct {
	world       *World
	index       int // Position in start order.
	bootID      identity.BootID
	machineBoot env.MachineBoot
	clockOffset time.Duration
	transport   *Transport

	// The monotonic clock showed monotonicBase at the world time baseTime, and runs clockRate times as fast.
	monotonicBase, baseTime, clockRate time.Duration
	extendedTimers                     []*extendedTimer
	extendDelay                        func(time.Duration) time.Duration
	observer                           func(isCycleEnd bool)

	isDead, isPoweredOff, isPaused, isFrozen bool

	posted       []func()
	deferred     env.DeferQueue
	timers       env.TimerQueue // Its deadlines are monotonic times.
	cycleLatency Latency
	// cycleEvent is the next cycle, at world time cycleTime, or nil.
	cycleEvent env.Timer
	cycleTime  time.Duration
	isInCycle  bool
	// busyEndTime is the world time until which the core has work.
	cpuTime, busyTime, busyEndTime time.Duration
	hasWaitedForCore               bool
	// batchInterval is zero unless the loop batches as under load. nextBatchTime is a world time.
	batchInterval, nextBatchTime time.Duration
	delegationPeriod             time.Duration

	taskLatencies [env.TaskClassCount]Latency
	isStalled     [env.TaskClassCount]bool
	heldTasks     [env.TaskClassCount][]func()
}

// StartProcess returns a running process with a correct clock.
func (world *World) StartProcess() *Process {
	world.processCount++
	return &Process{
		world: world, index: world.processCount, bootID: identity.BootID(world.random.Uint64() | 1), baseTime: world.now, clockRate: 1,
		cycleLatency: defaultCycleLatency, taskLatencies: defaultTaskLatencies,
	}
}

// GetBootID returns the process's random, non-zero boot ID.
func (process *Process) GetBootID() identity.BootID { return process.bootID }

// GetMachineBoot implements env.Loop. The boot is unknown until SetMachineBoot.
func (process *Process) GetMachineBoot() env.MachineBoot { return process.machineBoot }

// SetMachineBoot is called before the loop runs.
func (process *Process) SetMachineBoot(boot env.MachineBoot) { process.machineBoot = boot }

// GetWallTime implements env.Clock.
func (process *Process) GetWallTime() time.Time {
	return process.world.GetWallTime().Add(process.clockOffset)
}

// GetMonotonicTime implements env.Clock. It starts at zero, and advances during a pause.
func (process *Process) GetMonotonicTime() time.Duration {
	if process.isFrozen {
		return process.monotonicBase
	}
	return process.monotonicBase + (process.world.now-process.baseTime)*process.clockRate
}

// SetClockRate makes the monotonic clock run rate times as fast as the world's, which divides every timeout by rate.
func (process *Process) SetClockRate(rate int) {
	process.monotonicBase, process.baseTime, process.clockRate = process.GetMonotonicTime(), process.world.now, time.Duration(rate)
	process.requestTimerCycle()
}

// AdvanceMonotonicTime expires every timeout that has less than duration left.
func (process *Process) AdvanceMonotonicTime(duration time.Duration) {
	process.monotonicBase += duration
	process.requestTimerCycle()
}

// SetTimerExtension makes Schedule wait for extendDelay(delay), which is at least delay. A freeze counts towards the extension.
func (process *Process) SetTimerExtension(extendDelay func(delay time.Duration) time.Duration) {
	process.extendDelay = extendDelay
}

// SetObserver makes observer run after each callback of the loop, and at the end of each cycle.
func (process *Process) SetObserver(observer func(isCycleEnd bool)) { process.observer = observer }

// convertToWorldTime returns when the monotonic clock reaches deadline.
func (process *Process) convertToWorldTime(deadline time.Duration) time.Duration {
	return max(process.baseTime+(deadline-process.monotonicBase+process.clockRate-1)/process.clockRate, process.world.now)
}

func (process *Process) requestTimerCycle() {
	if deadline, hasTimer := process.timers.GetNextDeadline(); hasTimer {
		process.requestCycle(process.convertToWorldTime(deadline))
	}
}

// SetClockOffset makes the wall clock jump to the true time plus offset.
func (process *Process) SetClockOffset(offset time.Duration) { process.clockOffset = offset }

// SetCycleLatency sets the delay before a cycle, during which its callbacks accumulate.
func (process *Process) SetCycleLatency(latency Latency) { process.cycleLatency = latency }

// ConsumeCPU queues duration of work on the process's only core, and returns the time until it is done. Callbacks take
// no time themselves, but each cycle waits up to timeSlice for such work.
func (process *Process) ConsumeCPU(duration time.Duration) time.Duration {
	process.cpuTime += duration
	process.DelayCPU(duration)
	return process.busyEndTime - process.world.now
}

// AddCPUTime adds duration to the result of GetCPUTime, and delays nothing.
func (process *Process) AddCPUTime(duration time.Duration) { process.cpuTime += duration }

// DelayCPU postpones the work of ConsumeCPU by duration, during which the core runs another program.
func (process *Process) DelayCPU(duration time.Duration) {
	process.busyEndTime = max(process.busyEndTime, process.world.now) + duration
	process.busyTime += duration
}

// IsBusy reports whether ConsumeCPU or DelayCPU still occupies the core.
func (process *Process) IsBusy() bool { return process.world.now < process.busyEndTime }

// GetCPUTime returns the durations passed to ConsumeCPU, less the backlog.
func (process *Process) GetCPUTime() time.Duration {
	return process.cpuTime - max(0, process.busyEndTime-process.world.now)
}

// GetBusyTime returns the durations passed to ConsumeCPU and DelayCPU, less the backlog.
func (process *Process) GetBusyTime() time.Duration {
	return process.busyTime - max(0, process.busyEndTime-process.world.now)
}

// SetBatchInterval makes env.PhaseBatch run once per interval, as in a loaded node. Zero runs it in every cycle.
func (process *Process) SetBatchInterval(interval time.Duration) { process.batchInterval = interval }

// ExpediteBatch implements env.Loop.
func (process *Process) ExpediteBatch() {
	const ticksPerBatch = 3
	if tickInterval := process.batchInterval / ticksPerBatch; tickInterval > 0 {
		process.nextBatchTime = min(process.nextBatchTime, process.world.now.Truncate(tickInterval)+tickInterval)
	}
}

// SetTaskLatency sets the delay between the submission and the execution of a task of class.
func (process *Process) SetTaskLatency(class env.TaskClass, latency Latency) {
	process.taskLatencies[class] = latency
}

// Post implements env.Loop.
func (process *Process) Post(callback func()) {
	if !process.isDead {
		process.posted = append(process.posted, callback)
		process.requestCycle(process.world.now)
	}
}

// GetCycleTime implements env.Loop.
func (process *Process) GetCycleTime() time.Duration { return process.GetMonotonicTime() }

// SetDelegationPeriod makes ShouldDelegate change its result after each period. With zero, it is always true.
func (process *Process) SetDelegationPeriod(period time.Duration) { process.delegationPeriod = period }

// ShouldDelegate implements env.Loop.
func (process *Process) ShouldDelegate() bool {
	return process.delegationPeriod == 0 || process.GetMonotonicTime()/process.delegationPeriod%2 == 1
}

// Defer implements env.Loop. Outside a cycle, it requests one.
func (process *Process) Defer(phase env.Phase, callback func()) {
	process.deferred.Push(phase, callback)
	process.requestCycle(process.world.now)
}

// Schedule implements env.Loop.
func (process *Process) Schedule(delay time.Duration, callback func()) env.Timer {
	now, extendedDelay := process.GetMonotonicTime(), delay
	if process.extendDelay != nil {
		extendedDelay = process.extendDelay(delay)
	}
	if extendedDelay == delay {
		return process.pushTimer(now+max(delay, 0), callback)
	}
	timer := &extendedTimer{process: process, requestedDeadline: now + delay, deadline: now + extendedDelay, callback: callback}
	process.extendedTimers = append(process.extendedTimers, timer)
	timer.push()
	return timer
}

func (process *Process) pushTimer(deadline time.Duration, callback func()) env.Timer {
	process.requestCycle(process.convertToWorldTime(deadline))
	return process.timers.Push(deadline, callback)
}

// Submit implements env.Executor. The task runs atomically, after its class's latency.
func (process *Process) Submit(class env.TaskClass, task func()) {
	process.world.Schedule(process.taskLatencies[class].drawDelay(process.world.random), func() {
		switch {
		case process.isDead:
		case process.isPaused || process.isStalled[class]:
			process.heldTasks[class] = append(process.heldTasks[class], task)
		default:
			task()
		}
	})
}

// RunDirectRead is a memfs.FS.RunDirectRead with the latency and the stalls of env.TaskRead.
func (process *Process) RunDirectRead(read, done func()) {
	process.Submit(env.TaskRead, func() {
		read()
		process.Post(done)
	})
}

// SetStalled holds or releases the tasks of class. Stalling env.TaskLog models a stalled disk.
func (process *Process) SetStalled(class env.TaskClass, isStalled bool) {
	process.isStalled[class] = isStalled
	process.releaseTasks(class)
}

// Pause stops the loop and the tasks, like SIGSTOP. Messages accumulate until Resume.
func (process *Process) Pause() { process.isPaused = true }

// Resume ends a pause, unless the process is frozen.
func (process *Process) Resume() {
	if process.isFrozen {
		return
	}
	process.isPaused = false
	process.requestCycle(process.world.now)
	for class := range env.TaskClassCount {
		process.releaseTasks(class)
	}
}

// Kill ends the process after the current callback, like SIGKILL: peers see its connections close.
func (process *Process) Kill() {
	if !process.isDead && process.transport != nil {
		process.transport.closeConnections()
	}
	process.isDead, process.posted = true, nil
}

// PowerOff ends the process like Kill, but peers see only silence.
func (process *Process) PowerOff() {
	process.isDead, process.isPoweredOff, process.posted = true, true, nil
}

// IsAlive reports whether the process has not been killed or powered off.
func (process *Process) IsAlive() bool { return !process.isDead }

// IsPaused reports whether the process is paused.
func (process *Process) IsPaused() bool { return process.isPaused }

// releaseTasks resubmits the held tasks, which are held again if they still cannot run.
func (process *Process) releaseTasks(class env.TaskClass) {
	tasks := process.heldTasks[class]
	process.heldTasks[class] = nil
	for _, task := range tasks {
		process.Submit(class, task)
	}
}

// requestCycle ensures that a cycle starts at most one cycle latency after the world time earliest.
func (process *Process) requestCycle(earliest time.Duration) {
	if process.isInCycle || process.isDead || process.isPaused {
		return
	}
	if process.cycleEvent != nil {
		if process.hasWaitedForCore || process.cycleTime <= earliest+process.cycleLatency.Max {
			return
		}
		process.cycleEvent.Cancel()
	}
	process.cycleTime = max(earliest, process.world.now) + process.cycleLatency.drawDelay(process.world.random)
	process.cycleEvent = process.world.events.Push(process.cycleTime, process.runCycle)
}

func (process *Process) runCycle() {
	process.cycleEvent = nil
	if process.isPaused || process.isDead {
		return
	}
	if process.IsBusy() && !process.hasWaitedForCore {
		process.hasWaitedForCore = true
		process.requestCycle(min(process.busyEndTime, process.world.now+timeSlice))
		return
	}
	process.isInCycle, process.hasWaitedForCore = true, false
	posted, timerLimit := process.posted, process.timers.GetSequence()
	process.posted = nil
	skippedPhase := process.chooseSkippedPhase()
	getNextCallback := func() func() {
		if len(posted) > 0 {
			callback := posted[0]
			posted = posted[1:]
			return callback
		}
		if callback := process.timers.PopExpired(process.GetMonotonicTime(), timerLimit); callback != nil {
			return callback
		}
		return process.deferred.Pop(skippedPhase)
	}
	for callback := getNextCallback(); callback != nil && !process.isDead; callback = getNextCallback() {
		if callback(); process.observer != nil {
			process.observer(false)
		}
	}
	if process.observer != nil {
		process.observer(true)
	}
	process.isInCycle = false
	if len(process.posted) > 0 || process.deferred.HasCallback(env.PhaseSync) {
		process.requestCycle(process.world.now)
	} else {
		process.requestTimerCycle()
	}
	if process.deferred.HasCallback(env.PhaseBatch) {
		process.requestCycle(process.nextBatchTime)
	}
}

func (process *Process) chooseSkippedPhase() env.Phase {
	switch {
	case process.batchInterval == 0:
		return env.PhaseCount
	case process.world.now < process.nextBatchTime:
		return env.PhaseBatch
	}
	process.nextBatchTime = process.world.now.Truncate(process.batchInterval) + process.batchInterval
	return env.PhaseSync
}

// PauseTask implements env.Executor. A task takes no virtual time while it runs.
func (*Process) PauseTask(time.Duration) {}

// IsSaturated implements env.Executor.
func (*Process) IsSaturated() bool { return false }

package simenv

// Freeze pauses the process and stops its monotonic clock, as the suspension of a virtual machine does.
// The returned function resumes both. The caller sets the wall clock's offset.
func (process *Process) Freeze() (resume func()) {
	process.Pause()
	process.setFrozen(true)
	startTime := process.world.now
	return func() {
		process.setFrozen(false)
		process.shortenExtensions(process.world.now - startTime)
		process.Resume()
	}
}

func (process *Process) setFrozen(isFrozen bool) {
	process.monotonicBase, process.baseTime, process.isFrozen = process.GetMonotonicTime(), process.world.now, isFrozen
}

package env

// BriefTaskRunner is a Loop that can run a task without the wake-up of a worker.
type BriefTaskRunner interface {
	// TryRunBriefTask runs task as Executor.Submit would, or returns false. task usually takes microseconds.
	// If it blocks, it delays the loop by a bounded time. Only the loop may call it.
	TryRunBriefTask(task func()) bool
}

package env

// RunTask runs task on executor, and then done on loop.
func RunTask(executor Executor, loop Loop, class TaskClass, task func() error, done func(error)) {
	executor.Submit(class, func() {
		err := task()
		loop.Post(func() { done(err) })
	})
}

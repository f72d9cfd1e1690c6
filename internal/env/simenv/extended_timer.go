package simenv

import (
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// extendedTimer is a pending timer whose deadline SetTimerExtension has moved past requestedDeadline.
type extendedTimer struct {
	process                     *Process
	queued                      env.Timer
	requestedDeadline, deadline time.Duration
	callback                    func()
}

func (timer *extendedTimer) push() {
	timer.queued = timer.process.pushTimer(timer.deadline, func() {
		timer.Cancel()
		timer.callback()
	})
}

// Cancel implements env.Timer.
func (timer *extendedTimer) Cancel() {
	timer.queued.Cancel()
	timer.process.extendedTimers = slices.DeleteFunc(timer.process.extendedTimers, func(other *extendedTimer) bool { return other == timer })
}

// shortenExtensions counts elapsed, during which the monotonic clock stood still, towards each extension.
func (process *Process) shortenExtensions(elapsed time.Duration) {
	for _, timer := range process.extendedTimers {
		timer.queued.Cancel()
		timer.deadline = max(timer.requestedDeadline, timer.deadline-elapsed)
		timer.push()
	}
}

package env

import "slices"

// DeferQueue holds the deferred callbacks of a Loop implementation. The zero value is empty.
type DeferQueue struct {
	callbacks [PhaseCount][]func()
	nextIndex [PhaseCount]int
}

// Push adds callback to the end of phase.
func (queue *DeferQueue) Push(phase Phase, callback func()) {
	queue.callbacks[phase] = append(queue.callbacks[phase], callback)
}

// HasCallback reports whether phase, which may be PhaseCount, has a callback.
func (queue *DeferQueue) HasCallback(phase Phase) bool {
	return phase < PhaseCount && len(queue.callbacks[phase]) > 0
}

// Pop removes the first callback of the earliest phase that has one, except skippedPhases, which may include
// PhaseCount. It returns nil if none has.
func (queue *DeferQueue) Pop(skippedPhases ...Phase) func() {
	for phase := range PhaseCount {
		callbacks, index := queue.callbacks[phase], queue.nextIndex[phase]
		if index == len(callbacks) || slices.Contains(skippedPhases, phase) {
			continue
		}
		callback := callbacks[index]
		callbacks[index] = nil
		queue.nextIndex[phase]++
		if index+1 == len(callbacks) {
			queue.callbacks[phase], queue.nextIndex[phase] = callbacks[:0], 0
		}
		return callback
	}
	return nil
}

package env

// DeferQueue holds the deferred callbacks of a Loop implementation. The zero value is empty.
type DeferQueue struct {
	callbacks [PhaseCount][]func()
	nextIndex [PhaseCount]int
}

// Push adds callback to the end of phase.
func (queue *DeferQueue) Push(phase Phase, callback func()) {
	queue.callbacks[phase] = append(queue.callbacks[phase], callback)
}

// Pop removes the first callback of the earliest phase that has one. It returns nil if none has.
func (queue *DeferQueue) Pop() func() {
	for phase := range PhaseCount {
		callbacks, index := queue.callbacks[phase], queue.nextIndex[phase]
		if index == len(callbacks) {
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

package service

import (
	"time"

	"github.com/wilvane/tidemark/internal/env"
)

// Answers to all nodes cost their sender the product of changes and nodes. Unpaced, that blocks its loop until its followers
// replace it, and the next leader starts with more to send. A Pacer permits 3,500 empty feeds, or about 40 MB of records, per second.
const (
	costPerSecond = 1_400_000
	// maxBurstCost is the cost that may be spent at once.
	maxBurstCost = costPerSecond / 100
	// maxCreditTime is how long unused budget remains. Without it, a loop whose timers run late
	// would send one burst per cycle, and the calls in the queue would time out.
	maxCreditTime = 40 * time.Millisecond
)

// Pacer runs tasks on Loop in their order, at a limited cost per second. Its callers bound the queue.
type Pacer struct {
	Loop  env.Loop
	tasks []func() (cost int)
	// paidTime is when the finished tasks will have been paid for.
	paidTime time.Duration
	// isActive is set while runTasks runs or is scheduled.
	isActive bool
}

func getCostDuration(cost int) time.Duration {
	return time.Duration(cost) * time.Second / costPerSecond
}

// Submit runs task at once if the budget permits that.
func (pacer *Pacer) Submit(task func() (cost int)) {
	if pacer.tasks = append(pacer.tasks, task); !pacer.isActive {
		pacer.runTasks()
	}
}

func (pacer *Pacer) runTasks() {
	now := pacer.Loop.GetMonotonicTime()
	pacer.isActive, pacer.paidTime = true, max(pacer.paidTime, now-maxCreditTime)
	for len(pacer.tasks) > 0 {
		if debt := pacer.paidTime - now; debt >= getCostDuration(maxBurstCost) {
			pacer.Loop.Schedule(debt, pacer.runTasks)
			return
		}
		task := pacer.tasks[0]
		pacer.tasks[0], pacer.tasks = nil, pacer.tasks[1:]
		pacer.paidTime += getCostDuration(task())
	}
	pacer.isActive = false
}

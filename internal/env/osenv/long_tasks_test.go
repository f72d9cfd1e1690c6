package osenv

import (
	"runtime"
	"testing"

	"github.com/wilvane/tidemark/internal/env"
)

func startExecutor(t *testing.T) *Executor {
	t.Helper()
	executor, err := NewExecutor()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(executor.Close)
	return executor
}

// With one processor, a yield runs every goroutine that the submitter has woken.
func TestYieldOfTheSubmitterRunsNoLongTask(t *testing.T) {
	const trialCount = 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	executor, earlyCount := startExecutor(t), 0
	for range trialCount {
		done := make(chan struct{}, 1)
		executor.Submit(env.TaskFlush, func() { done <- struct{}{} })
		yieldLocally()
		earlyCount += len(done)
		<-done
	}
	// The runtime may preempt the test, and then run anything.
	if earlyCount > trialCount/2 {
		t.Fatalf("%d of %d tasks ran within the submitter's yield, expected almost none", earlyCount, trialCount)
	}
}

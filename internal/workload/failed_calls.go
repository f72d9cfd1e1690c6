package workload

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wilvane/tidemark/client"
)

const maxFailedCallCount = 100

// FailedCall describes one of the profile's calls that returned an error.
type FailedCall struct {
	Operation string    `json:"operation"`
	EndTime   time.Time `json:"end_time"`
	// LatencyMs runs from the scheduled start.
	LatencyMs float64 `json:"latency_ms"`
	Error     string  `json:"error"`
}

// isFailure is false for a failed precondition, which is an answer.
func isFailure(err error) bool { return err != nil && !errors.Is(err, client.ErrPreconditionFailed) }

// failedCallLog keeps the first maxFailedCallCount failed calls. It is safe for concurrent use.
type failedCallLog struct {
	mutex sync.Mutex
	calls []FailedCall
}

func (log *failedCallLog) addCall(kind operation, latency time.Duration, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.calls) < maxFailedCallCount {
		log.calls = append(log.calls, FailedCall{operationNames[kind], time.Now().UTC(), latency.Seconds() * 1000, err.Error()})
	}
}

func (log *failedCallLog) listCalls() []FailedCall {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return slices.Clone(log.calls)
}

package chaos

import (
	"errors"
	"fmt"
	"time"

	"github.com/wilvane/tidemark/client"
)

// slowSyncThreshold is a fraction of the cutoff timeout, because a cutoff can wait for several
// consecutive syncs: those of two polls, of an election, and of the batches ahead of each.
const slowSyncThreshold = client.DefaultCutoffTimeout / 10

// recordSync is called at the end of a sync. startTime excludes the injected delays.
func (faults *Faults) recordSync(startTime time.Time) {
	if time.Since(startTime) > slowSyncThreshold {
		faults.SlowSyncEndTime.Store(time.Now().UnixNano())
	}
}

// hasSlowSyncSince reports whether a slow sync has ended on any node after startTime.
func (harness *Harness) hasSlowSyncSince(startTime time.Time) bool {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	for _, faults := range harness.faults {
		if faults.SlowSyncEndTime.Load() > startTime.UnixNano() {
			return true
		}
	}
	return false
}

// retryAfterSlowSync returns the result of call, which needs a default cutoff. A quorum must sync that
// cutoff, so ErrCutoffTimeout is the correct answer while the machine's disk stalls. A short run
// then repeats call, but still fails if no sync was slow. A full run never repeats it.
func retryAfterSlowSync[Value any](harness *Harness, call func() (Value, error)) (Value, error) {
	startTime := time.Now()
	value, firstError := call()
	if !harness.IsShort || !errors.Is(firstError, client.ErrCutoffTimeout) {
		return value, firstError
	}
	harness.PrintProgress("repeating a call after a cutoff timeout")
	err := firstError
	for errors.Is(err, client.ErrCutoffTimeout) && time.Since(startTime) < recoveryTimeout {
		value, err = call()
	}
	// A sync is recorded when it ends, which can be long after the first timeout.
	if err == nil && !harness.hasSlowSyncSince(startTime) {
		err = fmt.Errorf("no sync took over %v, but %w", slowSyncThreshold, firstError)
	}
	return value, err
}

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
	if duration := time.Since(startTime); duration > slowSyncThreshold {
		faults.SlowSyncTime.Add(int64(duration))
	}
}

// measureSlowSyncs returns a function that returns the most time that any one node has spent in slow syncs since this call.
func (harness *Harness) measureSlowSyncs() func() time.Duration {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	initialTimes := map[*Faults]int64{}
	for _, faults := range harness.faults {
		initialTimes[faults] = faults.SlowSyncTime.Load()
	}
	return func() (longest time.Duration) {
		for faults, initialTime := range initialTimes {
			longest = max(longest, time.Duration(faults.SlowSyncTime.Load()-initialTime))
		}
		return longest
	}
}

// retryAfterSlowSync returns the result of call, which needs a default cutoff. A quorum must sync that
// cutoff, so ErrCutoffTimeout is the correct answer while the machine's disk stalls. A short run
// then repeats call, but still fails unless slow syncs took half of the timeout. A full run never repeats it.
func retryAfterSlowSync[Value any](harness *Harness, call func() (Value, error)) (Value, error) {
	startTime, getSlowSyncTime := time.Now(), harness.measureSlowSyncs()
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
	if slowSyncTime := getSlowSyncTime(); err == nil && slowSyncTime < client.DefaultCutoffTimeout/2 {
		err = fmt.Errorf("slow syncs took only %v, but %w", slowSyncTime, firstError)
	}
	return value, err
}

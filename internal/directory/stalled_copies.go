package directory

import (
	"time"

	"github.com/wilvane/tidemark/internal/store/snapshot"
)

// copyStallTimeout is how long one write for a new replica may take before the node asks for no further replicas.
const copyStallTimeout = 20 * time.Second

// hasStalledCopy samples the writes that new replicas wait for, and reports whether one has run for copyStallTimeout.
// A node without replicas syncs no log, so nothing else reveals its stalled disk.
func (reporter *reporter) hasStalledCopy() bool {
	now := reporter.options.Loop.GetMonotonicTime()
	isStalled := reporter.confirmation.isSaving && now-reporter.confirmation.saveStartTime >= copyStallTimeout
	startTimes := map[snapshot.ChunkWrite]time.Duration{}
	for _, write := range reporter.options.Store.Snapshots.ListWrites() {
		startTime, isKnown := reporter.snapshotWriteTimes[write]
		if !isKnown {
			startTime = now
		}
		startTimes[write], isStalled = startTime, isStalled || now-startTime >= copyStallTimeout
	}
	reporter.snapshotWriteTimes = startTimes
	return isStalled
}

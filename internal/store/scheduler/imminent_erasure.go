package scheduler

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

// imminentErasureDelay is how long a compaction that only saves space or tables may wait for an erasure to do its work.
const imminentErasureDelay = 2 * time.Minute

// isErasureImminent reports whether getShardTarget rises within imminentErasureDelay. It is false while a hold stops gcThreshold.
func (schedule *ErasureSchedule) isErasureImminent(id identity.ShardID, gcThreshold, physicalTime hlc.Timestamp) bool {
	return gcThreshold >= schedule.GetTarget(physicalTime) &&
		schedule.getShardTarget(id, gcThreshold.Add(imminentErasureDelay), physicalTime) > gcThreshold
}

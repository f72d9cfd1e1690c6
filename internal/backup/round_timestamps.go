package backup

import (
	"time"

	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// uncoveredTimestamp is a timestamp that a shard has reached in the round after the monotonic time startTime.
type uncoveredTimestamp struct {
	timestamp hlc.Timestamp
	startTime time.Duration
}

// chooseRoundTimestamps returns the timestamp that each of leaders should reach, which is now unless its shard is ahead of that.
// Such a shard advances only enough to show that it is available. Once the coverage of all keys has not followed for
// repository.MaxLag, it advances by the monotonic time, so that the spans which have stopped are stale.
func (writer *changeWriter) chooseRoundTimestamps(leaders []*replica.Replica, now hlc.Timestamp) (timestamps []hlc.Timestamp) {
	periods, uncovered := writer.attachment.GetStatus().GetRepository().GetPeriods(), map[identity.ShardID]uncoveredTimestamp{}
	covered, monotonicTime := hlc.MaxTimestamp, writer.Loop.GetMonotonicTime()
	if len(periods) > 0 {
		covered = hlc.Timestamp(periods[len(periods)-1].EndTimestamp)
	}
	for _, leader := range leaders {
		target, highest, first := now, leader.GetState().HighestTimestamp, writer.uncovered[leader.GetShardID()]
		if highest > now.Add(2*writer.Clock.GetMaxOffset()) {
			if target = highest.Add(time.Microsecond); first.timestamp <= covered {
				first = uncoveredTimestamp{target, monotonicTime - writer.getInterval()}
			}
		}
		if first.timestamp > covered {
			uncovered[leader.GetShardID()] = first
			if duration := monotonicTime - first.startTime; duration > repository.MaxLag {
				target = max(target, first.timestamp.Add(duration))
			}
		}
		timestamps = append(timestamps, target)
	}
	writer.uncovered = uncovered
	return timestamps
}

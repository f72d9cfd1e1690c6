package liveness

import (
	"time"

	"github.com/wilvane/tidemark/internal/hlc"
)

// maxWrongClockCount is the largest minority of a shard's voters.
const maxWrongClockCount = 2

// findMedianClock returns the median of the sorted wallTimes, which are the known clocks of nodeCount nodes and
// include ownTime. It fails while a minority of at most maxWrongCount nodes could have determined the result,
// because a timestamp that was issued too far ahead cannot be taken back.
func findMedianClock(wallTimes []hlc.Timestamp, ownTime hlc.Timestamp, nodeCount, maxWrongCount int, maxOffset time.Duration) (hlc.Timestamp, bool) {
	median := min(max(ownTime, wallTimes[(len(wallTimes)-1)/2]), wallTimes[len(wallTimes)/2])
	wrongCount := min(maxWrongCount, (nodeCount-1)/2)
	if len(wallTimes) > 2*wrongCount {
		return median, true
	}
	// Of more agreeing clocks than may be wrong, one is right. Two right clocks may be off in opposite directions.
	for _, candidate := range [...]hlc.Timestamp{median, wallTimes[(len(wallTimes)-1)/2], wallTimes[len(wallTimes)/2]} {
		agreeingCount := 0
		for _, wallTime := range wallTimes {
			if time.Duration(wallTime-candidate).Abs() <= 2*maxOffset {
				agreeingCount++
			}
		}
		if agreeingCount > min(maxWrongCount, nodeCount/2) {
			return candidate, true
		}
	}
	return 0, false
}

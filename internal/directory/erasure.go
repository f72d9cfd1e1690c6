package directory

import (
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
)

// The cluster's watermark is the minimum of the nodes' watermarks at one instant. Sampling the
// nodes at different times could miss rows that move between them, so the service counts epochs:
//
//	service    ── start e ──────── start e+1 ──────── start e+2 ──▶
//	node A          └ learns e ───────┼── learns e+1
//	node B               └ learns e ──┼─────── learns e+1
//
// Epoch e+1 starts once every node has acknowledged e, so each node's interval between learning
// e and learning e+1 contains that instant. A node reports its lowest watermark in the interval.
// A node that restarted or skipped an epoch has no such interval, and that epoch gives no result.

// erasureTracker is a node's side of the epochs.
type erasureTracker struct {
	// report is immutable, and nil before the first epoch.
	report *directorypb.ErasureReport
	// lowest is the lowest watermark since the node learned report.Epoch, or else since it started.
	lowest hlc.Timestamp
}

func newErasureTracker() erasureTracker { return erasureTracker{lowest: hlc.MaxTimestamp} }

func (tracker *erasureTracker) observe(watermark hlc.Timestamp) {
	tracker.lowest = min(tracker.lowest, watermark)
}

func (tracker *erasureTracker) learnEpoch(epoch uint64, currentWatermark hlc.Timestamp) {
	switch {
	case tracker.report == nil:
		// An earlier process may have acknowledged epoch, and the next one may have begun while this
		// response was in flight. The interval therefore extends back to the start of this process.
		tracker.report = &directorypb.ErasureReport{Epoch: epoch}
	case epoch > tracker.report.Epoch:
		tracker.report = &directorypb.ErasureReport{Epoch: epoch, PreviousEpoch: tracker.report.Epoch, LowestWatermark: uint64(tracker.lowest)}
		tracker.lowest = currentWatermark
	}
}

// closeEpoch reports whether every node has acknowledged epoch. If so, it also returns the cluster's
// watermark when epoch began, or zero if that is unknown. A report may be nil.
func closeEpoch(epoch uint64, reports []*directorypb.ErasureReport) (watermark hlc.Timestamp, isComplete bool) {
	watermark = hlc.MaxTimestamp
	for _, report := range reports {
		if report.GetEpoch() != epoch {
			return 0, false
		}
		if report.PreviousEpoch != epoch-1 {
			watermark = 0
		}
		watermark = min(watermark, hlc.Timestamp(report.LowestWatermark))
	}
	if watermark == hlc.MaxTimestamp {
		return 0, true
	}
	return watermark, true
}

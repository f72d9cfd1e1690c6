package directory

import (
	"slices"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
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
	// lowest holds the lowest watermarks since the node learned report.Epoch, or else since it started.
	lowest watermark.Map
}

func newErasureTracker() erasureTracker { return erasureTracker{lowest: watermark.MakeUnlimited()} }

func (tracker *erasureTracker) observe(marks watermark.Map) {
	tracker.lowest = watermark.ComputeMin(tracker.lowest, marks)
}

func (tracker *erasureTracker) learnEpoch(serviceID, epoch uint64, current watermark.Map) {
	switch {
	case serviceID > tracker.report.GetServiceId():
		// An earlier process may have acknowledged epoch, and the next one may have begun while this
		// response was in flight. The interval therefore extends back to the start of this process,
		// or to the last epoch of the previous service.
		tracker.report = &directorypb.ErasureReport{ServiceId: serviceID, Epoch: epoch}
	case serviceID == tracker.report.ServiceId && epoch > tracker.report.Epoch:
		tracker.report = &directorypb.ErasureReport{
			ServiceId: serviceID, Epoch: epoch, PreviousEpoch: tracker.report.Epoch, Lowest: directorypb.NewWatermarks(tracker.lowest),
		}
		tracker.lowest = current
	}
}

// closeEpoch reports whether every node has acknowledged epoch. If so, it also returns the cluster's
// watermarks when epoch began, or the zero Map if they are unknown. A report may be nil.
func closeEpoch(epoch uint64, reports []*directorypb.ErasureReport) (result watermark.Map, isComplete bool) {
	if slices.ContainsFunc(reports, func(report *directorypb.ErasureReport) bool { return report.GetEpoch() != epoch }) {
		return watermark.Map{}, false
	}
	lowest := make([]watermark.Map, len(reports))
	for index, report := range reports {
		if report.PreviousEpoch == epoch-1 {
			lowest[index] = report.Lowest.ToMap()
		}
	}
	if result = watermark.ComputeMin(lowest...); result.Base == hlc.MaxTimestamp {
		return watermark.Map{}, true
	}
	return result, true
}

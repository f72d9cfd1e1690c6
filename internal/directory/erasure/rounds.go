// Package erasure has both sides of the rounds that compute the cluster's erasure watermark: a node's Tracker, and
// the service's CloseRound. Messages carry the number of a round in their epoch fields.
package erasure

import (
	"slices"

	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// The cluster's watermark is the minimum of the nodes' watermarks at one instant. Sampling the
// nodes at different times could miss rows that move between them, so the service counts rounds:
//
//	service    ── start e ──────── start e+1 ──────── start e+2 ──▶
//	node A          └ learns e ───────┼── learns e+1
//	node B               └ learns e ──┼─────── learns e+1
//
// Round e+1 starts once every node has acknowledged e, so each node's interval between learning
// e and learning e+1 contains that instant. A node reports its lowest watermark in the interval.
// A node that restarted or skipped a round has no such interval, and that round gives no result.

// Tracker is a node's side of the rounds.
type Tracker struct {
	// report is immutable, and nil before the first round.
	report *directorypb.ErasureReport
	// lowest holds the lowest watermarks since the node learned report.Epoch, or else since it started.
	lowest watermark.Map
	// recentBases are the bases of the last two intervals that the node has reported.
	recentBases [2]hlc.Timestamp
}

// NewTracker returns the Tracker of a process that has learned no round.
func NewTracker() Tracker { return Tracker{lowest: watermark.MakeUnlimited()} }

// GetReport returns the immutable report for the service, or nil before the first round.
func (tracker *Tracker) GetReport() *directorypb.ErasureReport { return tracker.report }

// GetReportedBase returns an upper bound of the base of each round with this process whose result may not have reached it.
// There are two, because a round begins while the result of the previous one is being written.
func (tracker *Tracker) GetReportedBase() hlc.Timestamp {
	return max(tracker.recentBases[0], tracker.recentBases[1])
}

// DiscardReport forgets the learned round, as a restart does, but keeps the lowest watermarks.
func (tracker *Tracker) DiscardReport() { tracker.report = nil }

// Observe lowers the watermarks of the current interval to marks.
func (tracker *Tracker) Observe(marks watermark.Map) {
	tracker.lowest = watermark.ComputeMin(tracker.lowest, marks)
}

// LearnRound acknowledges round of the service serviceID, unless it is outdated. current holds the node's watermarks.
func (tracker *Tracker) LearnRound(serviceID, round uint64, current watermark.Map) {
	switch {
	case serviceID > tracker.report.GetServiceId():
		// An earlier process may have acknowledged round, and the next one may have begun while this
		// response was in flight. The interval therefore extends back to the start of this process,
		// or to the last round of the previous service.
		tracker.report = &directorypb.ErasureReport{ServiceId: serviceID, Epoch: round}
	case serviceID == tracker.report.ServiceId && round > tracker.report.Epoch:
		tracker.report = &directorypb.ErasureReport{
			ServiceId: serviceID, Epoch: round, PreviousEpoch: tracker.report.Epoch, Lowest: directorypb.NewWatermarks(tracker.lowest),
		}
		tracker.recentBases, tracker.lowest = [2]hlc.Timestamp{tracker.recentBases[1], tracker.lowest.Base}, current
	}
}

// CloseRound reports whether every node has acknowledged round. If so, it also returns the cluster's
// watermarks when round began, or the zero Map if they are unknown. A report may be nil.
func CloseRound(round uint64, reports []*directorypb.ErasureReport) (result watermark.Map, isComplete bool) {
	if slices.ContainsFunc(reports, func(report *directorypb.ErasureReport) bool { return report.GetEpoch() != round }) {
		return watermark.Map{}, false
	}
	lowest := make([]watermark.Map, len(reports))
	for index, report := range reports {
		if report.PreviousEpoch == round-1 {
			lowest[index] = report.Lowest.ToMap()
		}
	}
	if result = watermark.ComputeMin(lowest...); result.Base == hlc.MaxTimestamp {
		return watermark.Map{}, true
	}
	return result, true
}

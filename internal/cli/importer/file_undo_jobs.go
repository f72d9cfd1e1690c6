package importer

import (
	"context"
	"fmt"
	"slices"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// jobMarker is a targetMarker with one undo job for each target.
type jobMarker struct {
	*fileUndo
	jobs map[*UndoTarget]*fileJob
	// stopRenewals is nil unless a job has holds.
	stopRenewals func()
}

type fileJob struct {
	request *pb.UndoRequest
	// committed is the job after its commit. mayHaveCommitted is also set if the outcome is unknown.
	committed        *pb.Undo
	mayHaveCommitted bool
}

func (marker *jobMarker) newRequest(target *UndoTarget) *pb.UndoRequest {
	var spans []keyspan.Span
	request := target.newRequest()
	request.ClientRows = &pb.ClientRows{AsOf: uint64(hlc.MaxTimestamp)}
	for _, load := range marker.loads {
		spans, request.ClientRows.AsOf = append(spans, load.span), min(request.ClientRows.AsOf, uint64(load.options.AsOf))
		if load.options.FillsAbsentKeys {
			request.ClientRows.AsOf = 0
		}
	}
	if spans = keyspan.Merge(spans); len(spans) > pb.MaxUndoSpanCount {
		spans = []keyspan.Span{GetHull(spans)}
	}
	for _, span := range spans {
		request.ClientRows.Spans = append(request.ClientRows.Spans, pb.NewSpan(span))
	}
	return request
}

func (marker *jobMarker) checkTarget(ctx context.Context, target *UndoTarget) error {
	marker.jobs[target] = &fileJob{request: marker.newRequest(target)}
	_, err := marker.callUndo(ctx, marker.Cluster.CheckUndo, marker.jobs[target].request)
	return err
}

func (marker *jobMarker) holdHistory(ctx context.Context, hasLoadJob bool) error {
	var held []*pb.UndoRequest
	for _, target := range marker.pending {
		_, oldest := marker.findHeldSpans(target)
		if oldest == nil {
			continue
		}
		job := marker.jobs[target.UndoTarget]
		job.request.ClientRows.HeldTimestamp = uint64(oldest.options.AsOf)
		if _, err := marker.callUndo(ctx, marker.Cluster.PrepareUndo, job.request); err == nil {
			held = append(held, job.request)
		} else if err := marker.checkHoldFailure(err, oldest, hasLoadJob); err != nil {
			return err
		} else {
			job.request = marker.newRequest(target.UndoTarget)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	marker.stopRenewals = func() { cancel(); renewals.Wait() }
	for _, request := range held {
		renewals.Go(func() {
			for waitForDelay(ctx, jobRenewalInterval) {
				_, _ = marker.callUndo(ctx, marker.Cluster.PrepareUndo, request) // Without the hold, a load fails if it lacks history.
			}
		})
	}
	return nil
}

func (marker *jobMarker) markTarget(ctx context.Context, target *UndoTarget) ([]string, error) {
	job := marker.jobs[target]
	undo, err := marker.commitJob(ctx, job.request)
	if undo.GetState() > pb.UndoState_UNDO_STATE_PREPARED {
		job.committed = undo
	}
	job.mayHaveCommitted = job.mayHaveCommitted || undo != nil
	return undo.GetPurgeIds(), err
}

// finish leaves the holds of an import that has changed something until their timeout, for a rerun by any user.
func (marker *jobMarker) finish(ctx context.Context, err error) error {
	if marker.stopRenewals != nil {
		marker.stopRenewals()
	}
	var markedIDs, possibleIDs []string
	isIncomplete := false
	for _, job := range marker.jobs {
		isIncomplete = isIncomplete || err != nil && job.mayHaveCommitted
		if markedIDs = append(markedIDs, job.committed.GetPurgeIds()...); job.mayHaveCommitted && job.committed == nil {
			possibleIDs = slices.Concat(possibleIDs, job.request.PurgeIds, job.request.PolicyIds)
		}
	}
	if !isIncomplete {
		for _, job := range marker.jobs {
			if job.mayHaveCommitted || job.request.ClientRows.HeldTimestamp != 0 {
				marker.endJob(ctx, job.request.Id)
			}
		}
		return err
	}
	changes := describeMarks(slices.Compact(slices.Sorted(slices.Values(markedIDs))))
	if slices.Sort(possibleIDs); len(possibleIDs) > 0 {
		changes += fmt.Sprintf("these may be marked undone: %s; ", FormatIDs(possibleIDs))
	}
	return &IncompleteUndoError{err, changes + rerunAdvice}
}

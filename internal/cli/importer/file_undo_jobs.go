package importer

import (
	"context"
	"slices"
	"sync"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxJobTargetCount keeps the marks of one job within the preconditions of a write.
const maxJobTargetCount = 64

// jobMarker is a targetMarker. Jobs that never commit hold the history from the start, and others mark the targets as rows need them.
type jobMarker struct {
	*fileUndo
	// holding are the prepared jobs. isHeld has their targets.
	holding []*pb.UndoRequest
	isHeld  map[*UndoTarget]bool
	// committed are the jobs that have, or may have, marked their purges.
	committed []*pb.Undo
	// stopRenewals is nil before holdHistory has succeeded.
	stopRenewals func()
}

func (marker *jobMarker) newRequest(targets []pendingTarget) *pb.UndoRequest {
	var spans []keyspan.Span
	request := &pb.UndoRequest{Id: client.NewUndoID(), ClientRows: &pb.ClientRows{AsOf: uint64(hlc.MaxTimestamp)}}
	for _, target := range targets {
		single := target.newRequest()
		request.PurgeIds, request.PolicyIds = append(request.PurgeIds, single.PurgeIds...), append(request.PolicyIds, single.PolicyIds...)
	}
	request.PurgeIds = slices.Compact(slices.Sorted(slices.Values(request.PurgeIds)))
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

func (marker *jobMarker) checkTargets(ctx context.Context) error {
	for targets := range slices.Chunk(marker.pending, maxJobTargetCount) {
		if _, err := marker.callUndo(ctx, marker.Cluster.CheckUndo, marker.newRequest(targets)); err != nil {
			return err
		}
	}
	return nil
}

func (marker *jobMarker) holdHistory(ctx context.Context, hasLoadJob bool) error {
	marker.isHeld = map[*UndoTarget]bool{}
	for targets := range slices.Chunk(marker.pending, maxJobTargetCount) {
		_, oldest := marker.findHeldSpans(targets...)
		if oldest == nil {
			continue
		}
		request := marker.newRequest(targets)
		request.ClientRows.HeldTimestamp, marker.holding = uint64(oldest.options.AsOf), append(marker.holding, request)
		_, err := marker.callUndo(ctx, marker.Cluster.PrepareUndo, request)
		for _, target := range targets {
			marker.isHeld[target.UndoTarget] = err == nil
		}
		if err := marker.checkHoldFailure(err, oldest, hasLoadJob); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	marker.stopRenewals = func() { cancel(); renewals.Wait() }
	for _, request := range marker.holding {
		renewals.Go(func() {
			for waitForDelay(ctx, jobRenewalInterval) {
				_, _ = marker.callUndo(ctx, marker.Cluster.PrepareUndo, request) // Without the hold, a load fails if it lacks history.
			}
		})
	}
	return nil
}

func (marker *jobMarker) markTargets(ctx context.Context, covering []pendingTarget) (purgeIDs []string, _ error) {
	for targets := range slices.Chunk(covering, maxJobTargetCount) {
		request := marker.newRequest(targets)
		// Only a job with a hold of its own stops its policies also without this command.
		isUnheld := func(target pendingTarget) bool { return !marker.isHeld[target.UndoTarget] }
		if _, oldest := marker.findHeldSpans(targets...); oldest != nil && len(request.PolicyIds) > 0 && !slices.ContainsFunc(targets, isUnheld) {
			request.ClientRows.HeldTimestamp = uint64(oldest.options.AsOf)
		}
		undo, err := marker.commitJob(ctx, request)
		if undo.GetState() == pb.UndoState_UNDO_STATE_PREPARED {
			undo.PurgeIds = slices.Concat(request.PurgeIds, request.PolicyIds)
		}
		if undo != nil {
			marker.committed = append(marker.committed, undo)
		}
		if err != nil {
			return nil, err
		}
		purgeIDs = append(purgeIDs, undo.PurgeIds...)
	}
	return purgeIDs, nil
}

// finish leaves the holds of an import that has changed something until their timeout, for a rerun by any user.
func (marker *jobMarker) finish(ctx context.Context, err error) error {
	if marker.stopRenewals != nil {
		marker.stopRenewals()
	}
	if err == nil || len(marker.committed) == 0 {
		for _, undo := range marker.committed {
			marker.endJob(ctx, undo.Id)
		}
		for _, request := range marker.holding {
			marker.endJob(ctx, request.Id)
		}
		return err
	}
	var markedIDs, possibleIDs []string
	for _, undo := range marker.committed {
		if undo.State == pb.UndoState_UNDO_STATE_PREPARED {
			possibleIDs = append(possibleIDs, undo.PurgeIds...)
		} else {
			markedIDs = append(markedIDs, undo.PurgeIds...)
		}
	}
	return &IncompleteUndoError{err, describeMarks(markedIDs) + describePossibleMarks(possibleIDs) + rerunAdvice}
}

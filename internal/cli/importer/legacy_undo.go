package importer

import (
	"context"
	"fmt"
	"iter"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The files legacy_undo*.go serve only cluster version 6, at which the command drives an undo. A mark is final, and a policy's
// change lasts. So it resolves its targets, checks whatever could refuse it, asks, and keeps the history. Only then does it
// stop their policies, mark their purges, and load.

func (undo *Undo) checkLegacyMarks(ctx context.Context) (otherIDs []string, _ error) {
	purges := undo.Target.Purges
	undoneIDs, err := undo.importer.checkLegacyTarget(ctx, undo.Target)
	isNamed := map[string]bool{}
	for index, purge := range slices.Backward(purges) {
		isNamed[purge.Id] = true
		others := slices.DeleteFunc(undoneIDs[purge.Id], func(purgeID string) bool { return isNamed[purgeID] })
		if count := len(others) + len(purges) - index; count > pb.MaxUndonePurgeCount {
			return nil, newInputError("the rows of purge %s need %d undone purges, above the limit of %d; export them with --at %d, "+
				"and import parts of their span with --undo", purge.Id, count, pb.MaxUndonePurgeCount, purge.CommitTimestamp-1)
		}
		otherIDs = append(otherIDs, others...)
	}
	slices.Sort(otherIDs)
	return slices.Compact(otherIDs), err
}

// repeatLastCheck is checkLegacyTarget for the newest purge of target. A question or the rows of a file may have outdated the first check.
func (importer *Importer) repeatLastCheck(ctx context.Context, target *UndoTarget) error {
	_, err := importer.checkLegacyTarget(ctx, &UndoTarget{Purges: target.Purges[max(len(target.Purges)-1, 0):], PolicyID: target.PolicyID})
	return err
}

// runLegacyUndo holds the rows, stops the target's policy, marks the receipts undone, and loads the rows. It exempts every purge that
// is already undone.
func (undo *Undo) runLegacyUndo(ctx context.Context) (_ Progress, err error) {
	importer, target := undo.importer, undo.Target
	importer.Changes.holdsRows = true
	defer func() { err = importer.Changes.Finish(err) }()
	if err := importer.repeatLastCheck(ctx, target); err != nil {
		return Progress{}, err
	}
	if err := undo.holdPlannedPurges(ctx); err != nil {
		return Progress{}, err
	}
	isPlanned := map[string]bool{}
	for _, purge := range target.Purges {
		isPlanned[purge.Id] = true
	}
	err = importer.stopTarget(ctx, target, func(purge *pb.Purge) bool { return !undo.isLost(purge) })
	if err == nil { // The policy may have purged since the plan, outside the holds.
		err = undo.holdReadablePurges(ctx, slices.DeleteFunc(slices.Clone(target.Purges), func(purge *pb.Purge) bool { return isPlanned[purge.Id] }))
	}
	if err != nil {
		return Progress{}, err
	}
	undoneIDs, err := importer.markTarget(ctx, target, false)
	if err != nil {
		return Progress{}, err
	}
	return undo.loadRows(ctx, undoneIDs)
}

// loadRows takes the result of markTarget.
func (undo *Undo) loadRows(ctx context.Context, undoneIDs map[string][]string) (Progress, error) {
	importer := undo.importer
	shared := newLoader(importer.Cluster.Load, maxStreamCount, importer.BytesPerSecond, importer.OnProgress)
	defer importer.StartTemporaryJobs(ctx, undo.Target.ListSpans(), undo.newStep(undo.Target.Purges[0]).asOf)()
	for _, purge := range undo.Target.Purges {
		step := undo.newStep(purge)
		options := client.LoadOptions{AsOf: step.asOf, UndonePurgeIDs: undoneIDs[purge.Id]}
		err := step.scanInParallel(ctx, false, func(ctx context.Context, rows iter.Seq2[client.Row, error]) error {
			return shared.loadStream(ctx, rows, options, false)
		})
		if err != nil {
			return shared.progress, fmt.Errorf("load the rows of purge %s: %w", purge.Id, err)
		}
	}
	return shared.progress, nil
}

// checkLegacyTarget changes nothing, and fails if a mark would, or if a policy that target does not stop would remove its rows again.
// It returns, by purge ID, what each mark would return now.
func (importer *Importer) checkLegacyTarget(ctx context.Context, target *UndoTarget) (undoneIDs map[string][]string, _ error) {
	if target.PolicyID == "" && target.Purges[0].PolicyId != "" {
		purge := target.Purges[0]
		policy, err := importer.findPolicy(ctx, purge.PolicyId, GetHull(target.ListSpans()))
		if err != nil {
			return nil, err
		} else if policy != nil {
			return nil, pb.NewRunningPolicyError(purge.Id, purge.PolicyId)
		}
	}
	return importer.markTarget(ctx, target, true)
}

// markTarget returns the result of each mark, by purge ID.
func (importer *Importer) markTarget(ctx context.Context, target *UndoTarget, isDryRun bool) (undoneIDs map[string][]string, err error) {
	undoneIDs, options := map[string][]string{}, client.UndoOptions{PolicyID: target.PolicyID, IsDryRun: isDryRun}
	for _, purge := range slices.Backward(target.Purges) { // A later purge also covers the rows of the earlier ones.
		if !isDryRun {
			importer.Changes.BeginMarks(purge.Id)
		}
		undoneIDs[purge.Id], err = importer.Cluster.MarkPurgeUndoneWithOptions(ctx, purge.Id, options)
		if err != nil {
			return nil, fmt.Errorf("mark purge %s undone: %w", purge.Id, err)
		} else if !isDryRun {
			importer.Changes.ConfirmMarks(purge.Id)
		}
	}
	return undoneIDs, nil
}

// StopPolicy makes the policy with that ID keep its rows forever, if it is current and overlaps span.
func (importer *Importer) StopPolicy(ctx context.Context, policyID string, span keyspan.Span) error {
	policy, err := importer.findPolicy(ctx, policyID, span)
	if policy == nil {
		return err
	}
	_, err = importer.Cluster.SetRetention(ctx, policy.Span, client.KeepForever, client.RetentionOptions{IfPolicyID: policyID})
	importer.Changes.recordPolicyStop(policyID, err)
	if err != nil {
		return fmt.Errorf("make %s keep its rows forever, instead of for %s: %w", policyID, policy.Keep, err)
	}
	importer.PrintNotice("The span of %s now keeps its rows forever, instead of for %s.", policyID, policy.Keep)
	return nil
}

// stopTarget stops the policy of target, if it names one, and adds the selected purges that were not listed before.
func (importer *Importer) stopTarget(ctx context.Context, target *UndoTarget, isSelected func(*pb.Purge) bool) error {
	if target.PolicyID == "" {
		return nil
	}
	err := importer.StopPolicy(ctx, target.PolicyID, GetHull(append(target.ListSpans(), target.policySpans...)))
	if err != nil {
		return err
	}
	current, err := importer.FindPolicyTarget(ctx, target.PolicyID)
	if err == nil {
		target.Purges = slices.DeleteFunc(current.Purges, func(purge *pb.Purge) bool { return !isSelected(purge) })
	}
	return err
}

// legacyMarker is a targetMarker.
type legacyMarker struct{ *fileUndo }

func (marker legacyMarker) checkTargets(ctx context.Context) error {
	for _, target := range marker.pending {
		if _, err := marker.checkLegacyTarget(ctx, target.UndoTarget); err != nil {
			return err
		}
	}
	return nil
}

func (marker legacyMarker) holdHistory(ctx context.Context, hasLoadJob bool) error {
	spans, oldest := marker.findHeldSpans(marker.pending...)
	if oldest == nil {
		return nil
	}
	return marker.checkHoldFailure(marker.holdPermittedSpans(ctx, spans, oldest.options.AsOf), oldest, hasLoadJob)
}

func (marker legacyMarker) markTargets(ctx context.Context, targets []pendingTarget) (purgeIDs []string, _ error) {
	for _, target := range targets {
		err := marker.repeatLastCheck(ctx, target.UndoTarget)
		if err == nil {
			err = marker.stopTarget(ctx, target.UndoTarget, marker.isRelevant)
		}
		if err == nil {
			_, err = marker.markTarget(ctx, target.UndoTarget, false)
		}
		if err != nil {
			return nil, err
		}
		purgeIDs = append(purgeIDs, target.newRequest().PurgeIds...)
	}
	return purgeIDs, nil
}

func (marker legacyMarker) finish(_ context.Context, err error) error {
	return marker.Changes.Finish(err)
}

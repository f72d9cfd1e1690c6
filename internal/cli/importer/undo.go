package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Undo is the load of the rows that the purges of a target have removed.
type Undo struct {
	importer *Importer
	// Target has the purges whose rows are still readable.
	Target *UndoTarget
	// RowCount is the number of rows that Run offers to the cluster, of which SealedCount are sealed.
	RowCount, SealedCount uint64
	// LostPurges have left the history, and are no longer in Target.
	LostPurges []*pb.Purge
}

// undoStep reads the rows of one purge.
type undoStep struct {
	importer *Importer
	purge    *pb.Purge
	// spans are the purge's spans and keys, disjoint and in key order.
	spans []keyspan.Span
	// asOf is the timestamp at which the rows are read.
	asOf client.Timestamp
}

// isRemoved reports whether purge has removed row, whose key it covers. A row that it has kept must not return: a later purge that is undone
// only for other keys may have removed that.
func isRemoved(purge *pb.Purge, row client.Row) bool {
	_, isListed := slices.BinarySearchFunc(purge.Keys, row.Key, bytes.Compare)
	return isListed || uint64(row.Timestamp) <= purge.Cutoff
}

func (undo *Undo) newStep(purge *pb.Purge) *undoStep {
	return &undoStep{
		importer: undo.importer, purge: purge, spans: keyspan.Merge(pb.ConvertSpans(purge.ListCoveredSpans())),
		asOf: client.Timestamp(purge.CommitTimestamp - 1),
	}
}

// PlanUndo changes nothing. It fails with ErrBelowGCThreshold if all purges of target have left the history.
func (importer *Importer) PlanUndo(ctx context.Context, target *UndoTarget) (*Undo, error) {
	undo := &Undo{importer: importer, Target: &UndoTarget{Purges: slices.Clone(target.Purges), PolicyID: target.PolicyID}}
	var err error
	undo.RowCount, undo.SealedCount, err = undo.readPurgesThrough(ctx, hlc.MaxTimestamp)
	return undo, err
}

// readPurgesThrough counts the rows of the purges that committed at or below timestamp, and drops those that have left the history.
func (undo *Undo) readPurgesThrough(ctx context.Context, timestamp client.Timestamp) (rowCount, sealedCount uint64, _ error) {
	for _, purge := range slices.Clone(undo.Target.Purges) {
		if client.Timestamp(purge.CommitTimestamp) > timestamp {
			break
		}
		purgeRowCount, purgeSealedCount, err := undo.newStep(purge).countRows(ctx)
		switch {
		case undo.dropIfLost(purge, err):
		case err != nil:
			return 0, 0, fmt.Errorf("read the rows of purge %s: %w", purge.Id, err)
		default:
			rowCount, sealedCount = rowCount+purgeRowCount, sealedCount+purgeSealedCount
		}
	}
	return rowCount, sealedCount, nil
}

// dropIfLost moves purge to LostPurges if err is ErrBelowGCThreshold and the target has another purge.
func (undo *Undo) dropIfLost(purge *pb.Purge, err error) (isDropped bool) {
	if !errors.Is(err, client.ErrBelowGCThreshold) || len(undo.Target.Purges) == 1 {
		return false
	}
	undo.LostPurges = append(undo.LostPurges, purge)
	undo.Target.Purges = slices.DeleteFunc(undo.Target.Purges, func(other *pb.Purge) bool { return other == purge })
	return true
}

func (undo *Undo) isLost(purge *pb.Purge) bool {
	return slices.ContainsFunc(undo.LostPurges, func(lost *pb.Purge) bool { return lost.Id == purge.Id })
}

// CheckMarks changes nothing, and fails if Run would be refused. It returns the other undone purges, which Run also exempts.
func (undo *Undo) CheckMarks(ctx context.Context) (otherIDs []string, _ error) {
	purges := undo.Target.Purges
	undoneIDs, err := undo.importer.CheckTarget(ctx, undo.Target)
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

// repeatLastCheck is CheckTarget for the newest purge of target. A question or the rows of a file may have outdated the first check.
func (importer *Importer) repeatLastCheck(ctx context.Context, target *UndoTarget) error {
	_, err := importer.CheckTarget(ctx, &UndoTarget{Purges: target.Purges[max(len(target.Purges)-1, 0):], PolicyID: target.PolicyID})
	return err
}

// Run holds the rows, stops the target's policy, marks the receipts undone, and loads the rows. It exempts every purge that
// is already undone.
func (undo *Undo) Run(ctx context.Context) (_ Progress, err error) {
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

// countRows returns the number of rows, and how many of those are sealed. It fails as the load would if they are no longer readable.
func (step *undoStep) countRows(ctx context.Context) (rowCount, sealedCount uint64, _ error) {
	seals, err := step.listSeals(ctx, step.spans)
	if err != nil {
		return 0, 0, fmt.Errorf("list the seals: %w", err)
	}
	var rowCounter, sealedCounter atomic.Uint64
	err = step.scanInParallel(ctx, true, func(_ context.Context, rows iter.Seq2[client.Row, error]) error {
		for row, err := range rows {
			if err != nil {
				return err
			}
			rowCounter.Add(1)
			index := sort.Search(len(seals), func(index int) bool { return seals[index].EndsAfter(row.Key) })
			if index < len(seals) && seals[index].ContainsKey(row.Key) {
				sealedCounter.Add(1)
			}
		}
		return nil
	})
	return rowCounter.Load(), sealedCounter.Load(), err
}

// listSeals returns disjoint seals in key order, which include those of spans. It makes one call if the user may read their hull.
func (step *undoStep) listSeals(ctx context.Context, spans []keyspan.Span) (seals []keyspan.Span, _ error) {
	listed, err := step.importer.Cluster.ListSeals(ctx, convertSpan(GetHull(spans)))
	if errors.Is(err, client.ErrPermissionDenied) && len(spans) > 1 {
		lower, err := step.listSeals(ctx, spans[:len(spans)/2])
		if err != nil {
			return nil, err
		}
		upper, err := step.listSeals(ctx, spans[len(spans)/2:])
		return append(lower, upper...), err
	}
	for _, seal := range listed {
		seals = append(seals, keyspan.Span{Start: seal.Start, End: seal.End})
	}
	return seals, err
}

// scanInParallel divides the rows at asOf by shard among concurrent calls of consumeRows.
func (step *undoStep) scanInParallel(ctx context.Context, isKeysOnly bool,
	consumeRows func(context.Context, iter.Seq2[client.Row, error]) error) error {
	parts := splitAtShards(step.spans, step.importer.Routes.Routes)
	queue := make(chan keyspan.Span, len(parts))
	for _, part := range parts {
		queue <- part
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	options := client.ScanOptions{Timestamp: step.asOf, KeysOnly: isKeysOnly}
	scanParts := func(yield func(client.Row, error) bool) {
		for part := range queue {
			for row, err := range step.importer.Cluster.Scan(ctx, convertSpan(part), options).All() {
				if err == nil && !isRemoved(step.purge, row) {
					continue
				}
				if !yield(row, err) {
					return
				}
			}
		}
	}
	for range min(len(parts), maxStreamCount) {
		group.Go(func() error { return consumeRows(ctx, scanParts) })
	}
	return group.Wait()
}

// splitAtShards divides spans at the start keys of routes, which are in key order. It drops no key, whatever the routes cover.
func splitAtShards(spans []keyspan.Span, routes []*pb.Route) (parts []keyspan.Span) {
	for _, span := range spans {
		for ; len(routes) > 0 && span.EndsAfter(routes[0].Shard.Start); routes = routes[1:] {
			if boundary := routes[0].Shard.Start; bytes.Compare(boundary, span.Start) > 0 {
				parts, span.Start = append(parts, keyspan.Span{Start: span.Start, End: boundary}), boundary
			}
		}
		parts = append(parts, span)
	}
	return parts
}

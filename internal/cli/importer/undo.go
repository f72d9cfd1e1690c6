package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"
	"sync"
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
	// sealedKey is that of the first sealed row.
	sealedKey []byte
}

// undoStep reads the rows of one purge.
type undoStep struct {
	importer *Importer
	purge    *pb.Purge
	// spans are the purge's spans and keys, disjoint and in key order.
	spans []keyspan.Span
	// asOf is the timestamp at which the rows are read.
	asOf client.Timestamp
	// sealedKey is the lowest sealed key that countRows has found.
	sealedKey []byte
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
		step := undo.newStep(purge)
		purgeRowCount, purgeSealedCount, err := step.countRows(ctx)
		if undo.sealedKey == nil {
			undo.sealedKey = step.sealedKey
		}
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
	if !undo.importer.HasUndoJobs() {
		return undo.checkLegacyMarks(ctx)
	}
	checked, err := undo.importer.callUndo(ctx, undo.importer.Cluster.CheckUndo, undo.Target.newRequest())
	return checked.GetOtherUndoneIds(), err
}

// Run stops the target's policy, marks the receipts undone, and loads the rows.
func (undo *Undo) Run(ctx context.Context) (Progress, error) {
	if !undo.importer.HasUndoJobs() {
		return undo.runLegacyUndo(ctx)
	}
	result, err := undo.importer.RunUndoJob(ctx, undo.Target.newRequest())
	for _, purgeID := range result.GetLostPurgeIds() {
		lost := &pb.Purge{Id: purgeID}
		if index := slices.IndexFunc(undo.Target.Purges, func(purge *pb.Purge) bool { return purge.Id == purgeID }); index >= 0 {
			lost = undo.Target.Purges[index]
		}
		if !undo.isLost(lost) {
			undo.LostPurges = append(undo.LostPurges, lost)
		}
	}
	progress := Progress{SealedKey: undo.sealedKey}
	progress.AddResultCounts(result.GetResultCounts())
	return progress, err
}

// countRows returns the number of rows, and how many of those are sealed. It fails as the load would if they are no longer readable.
func (step *undoStep) countRows(ctx context.Context) (rowCount, sealedCount uint64, _ error) {
	seals, err := step.listSeals(ctx, step.spans)
	if err != nil {
		return 0, 0, fmt.Errorf("list the seals: %w", err)
	}
	var rowCounter atomic.Uint64
	var sealedMutex sync.Mutex
	err = step.scanInParallel(ctx, true, func(_ context.Context, rows iter.Seq2[client.Row, error]) error {
		for row, err := range rows {
			if err != nil {
				return err
			}
			rowCounter.Add(1)
			index := sort.Search(len(seals), func(index int) bool { return seals[index].EndsAfter(row.Key) })
			if index < len(seals) && seals[index].ContainsKey(row.Key) {
				sealedMutex.Lock()
				if sealedCount++; step.sealedKey == nil || bytes.Compare(row.Key, step.sealedKey) < 0 {
					step.sealedKey = row.Key
				}
				sealedMutex.Unlock()
			}
		}
		return nil
	})
	return rowCounter.Load(), sealedCount, err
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
				if err == nil && !step.purge.HasRemoved(row.Key, uint64(row.Timestamp)) {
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

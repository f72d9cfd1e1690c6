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
	"github.com/wilvane/tidemark/internal/keyspan"
)

// Undo is the load of the rows that were visible just before one purge committed.
type Undo struct {
	importer *Importer
	purge    *pb.Purge
	// Spans are the purge's spans and keys, disjoint and in key order.
	Spans []keyspan.Span
	// AsOf is the timestamp at which the rows are read.
	AsOf client.Timestamp
	// steps, unless it is empty, has one Undo for each purge. Spans and AsOf then cover them all.
	steps []*Undo
	// omitsSurvivors leaves out the rows above the purge's cutoff.
	omitsSurvivors bool
}

// PlanPolicyUndo is PlanUndo for purges of one retention policy, oldest first.
func (importer *Importer) PlanPolicyUndo(purges ...*pb.Purge) *Undo {
	undo := importer.PlanUndo(purges[0])
	undo.omitsSurvivors = true
	for _, purge := range purges {
		step := importer.PlanUndo(purge)
		step.omitsSurvivors = true
		undo.steps, undo.Spans = append(undo.steps, step), append(undo.Spans, step.Spans...)
	}
	undo.Spans = keyspan.Merge(undo.Spans)
	return undo
}

// PlanUndo changes nothing.
func (importer *Importer) PlanUndo(purge *pb.Purge) *Undo {
	var spans []keyspan.Span
	for _, span := range purge.ListCoveredSpans() {
		spans = append(spans, span.GetKeySpan())
	}
	return &Undo{importer: importer, purge: purge, Spans: keyspan.Merge(spans), AsOf: client.Timestamp(purge.CommitTimestamp - 1)}
}

// CountRows returns the number of rows that Run offers to the cluster, and how many of those are sealed.
// It fails as Run would if they are no longer readable.
func (undo *Undo) CountRows(ctx context.Context) (rowCount, sealedCount uint64, _ error) {
	seals, err := undo.listSeals(ctx, undo.Spans)
	if err != nil {
		return 0, 0, fmt.Errorf("list the seals of purge %s: %w", undo.purge.Id, err)
	}
	var rowCounter, sealedCounter atomic.Uint64
	err = undo.scanInParallel(ctx, true, func(_ context.Context, rows iter.Seq2[client.Row, error]) error {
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
func (undo *Undo) listSeals(ctx context.Context, spans []keyspan.Span) (seals []keyspan.Span, _ error) {
	listed, err := undo.importer.Cluster.ListSeals(ctx, convertSpan(GetHull(spans)))
	if errors.Is(err, client.ErrPermissionDenied) && len(spans) > 1 {
		lower, err := undo.listSeals(ctx, spans[:len(spans)/2])
		if err != nil {
			return nil, err
		}
		upper, err := undo.listSeals(ctx, spans[len(spans)/2:])
		return append(lower, upper...), err
	}
	for _, seal := range listed {
		seals = append(seals, keyspan.Span{Start: seal.Start, End: seal.End})
	}
	return seals, err
}

// Run marks the receipt undone, and then loads the rows. It exempts every purge that is already undone.
func (undo *Undo) Run(ctx context.Context) (Progress, error) {
	importer := undo.importer
	steps := undo.steps
	if len(steps) == 0 {
		steps = []*Undo{undo}
	}
	undonePurgeIDs := make([][]string, len(steps))
	var err error
	for index, step := range slices.Backward(steps) { // A later purge also covers the rows of the earlier ones.
		undonePurgeIDs[index], err = importer.Cluster.MarkPurgeUndone(ctx, step.purge.Id)
		if err != nil {
			return Progress{}, fmt.Errorf("mark purge %s undone: %w", step.purge.Id, err)
		}
	}
	defer importer.startTemporaryJobs(ctx, undo.Spans, undo.AsOf)()
	shared := newLoader(importer.Cluster.Load, maxStreamCount, importer.BytesPerSecond, importer.OnProgress)
	for index := 0; index < len(steps) && err == nil; index++ {
		options := client.LoadOptions{AsOf: steps[index].AsOf, UndonePurgeIDs: undonePurgeIDs[index]}
		err = steps[index].scanInParallel(ctx, false, func(ctx context.Context, rows iter.Seq2[client.Row, error]) error {
			return shared.loadStream(ctx, rows, options, false)
		})
	}
	if err != nil {
		err = fmt.Errorf("the receipt is marked undone, but not all rows are loaded; repeat the command: %w", err)
	}
	return shared.progress, err
}

// scanInParallel divides the rows at AsOf by shard among concurrent calls of consumeRows.
func (undo *Undo) scanInParallel(ctx context.Context, isKeysOnly bool,
	consumeRows func(context.Context, iter.Seq2[client.Row, error]) error) error {
	parts := splitAtShards(undo.Spans, undo.importer.Routes.Routes)
	queue := make(chan keyspan.Span, len(parts))
	for _, part := range parts {
		queue <- part
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	options := client.ScanOptions{Timestamp: undo.AsOf, KeysOnly: isKeysOnly}
	scanParts := func(yield func(client.Row, error) bool) {
		for part := range queue {
			for row, err := range undo.importer.Cluster.Scan(ctx, convertSpan(part), options).All() {
				if err == nil && undo.omitsSurvivors && uint64(row.Timestamp) > undo.purge.Cutoff {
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

package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// maxBisectedSpanCount bounds the calls and holds of a denied hull, which count toward the user's connections and quota.
const maxBisectedSpanCount = 16

// ErrHoldDenied means that the user lacks a key of a hold's span, or the right to delay erasure for so long.
var ErrHoldDenied = errors.New("the undo's hold is denied")

// purgedSpan has the purges with one span, oldest first. They can share a hold.
type purgedSpan struct {
	span   keyspan.Span
	purges []*pb.Purge
}

// holdPurges holds each of purges, which are oldest first, or drops it from the target. One hold of their hull suffices
// unless a shard of it has passed the oldest purge.
func (undo *Undo) holdPurges(ctx context.Context, purges []*pb.Purge) error {
	if len(purges) == 0 {
		return nil
	}
	spans := (&UndoTarget{Purges: purges}).ListSpans()
	if err := undo.importer.holdPermittedSpans(ctx, spans, undo.newStep(purges[0]).asOf); !errors.Is(err, client.ErrBelowGCThreshold) {
		return err
	}
	held, err := undo.importer.addHold(ctx, GetHull(spans), 0)
	if err != nil && !errors.Is(err, ErrHoldDenied) { // Narrower holds follow.
		return err
	}
	held = cmp.Or(held, hlc.MaxTimestamp)
	if _, _, err := undo.readPurgesThrough(ctx, held); err != nil { // The purges that are already lost then cost no hold.
		return err
	}
	unheld := slices.DeleteFunc(purges, func(purge *pb.Purge) bool { return undo.newStep(purge).asOf >= held })
	return undo.holdSpans(ctx, undo.groupBySpan(unheld))
}

// groupBySpan returns the distinct spans of purges in key order.
func (undo *Undo) groupBySpan(purges []*pb.Purge) (groups []purgedSpan) {
	indexByBounds := map[[2]string]int{}
	for _, purge := range purges {
		for _, span := range undo.newStep(purge).spans {
			bounds := [2]string{string(span.Start), string(span.End)}
			index, isFound := indexByBounds[bounds]
			if !isFound {
				index, groups = len(groups), append(groups, purgedSpan{span: span})
				indexByBounds[bounds] = index
			}
			groups[index].purges = append(groups[index].purges, purge)
		}
	}
	slices.SortStableFunc(groups, func(left, right purgedSpan) int { return bytes.Compare(left.span.Start, right.span.Start) })
	return groups
}

// holdSpans holds the hull of groups from their oldest purge that is not lost. It bisects them while a GC threshold refuses that.
func (undo *Undo) holdSpans(ctx context.Context, groups []purgedSpan) error {
	var spans []keyspan.Span
	var oldest *pb.Purge
	for _, group := range groups {
		if index := slices.IndexFunc(group.purges, func(purge *pb.Purge) bool { return !undo.isLost(purge) }); index >= 0 {
			spans = append(spans, group.span)
			if purge := group.purges[index]; oldest == nil || purge.CommitTimestamp < oldest.CommitTimestamp {
				oldest = purge
			}
		}
	}
	if oldest == nil {
		return nil
	}
	err := undo.importer.holdPermittedSpans(ctx, keyspan.Merge(spans), undo.newStep(oldest).asOf)
	switch {
	case !errors.Is(err, client.ErrBelowGCThreshold):
		return err
	case len(spans) > 1:
		if err := undo.holdSpans(ctx, groups[:len(groups)/2]); err != nil {
			return err
		}
		return undo.holdSpans(ctx, groups[len(groups)/2:])
	case undo.dropIfLost(oldest, err):
		return undo.holdSpans(ctx, groups)
	}
	return fmt.Errorf("hold the rows of purge %s: %w", oldest.Id, err)
}

// holdPermittedSpans holds the hull of spans, which are disjoint and in key order. It bisects them while that is denied,
// because the user may lack the keys between them. A single span that is denied stays without a hold, as do more than maxBisectedSpanCount.
func (importer *Importer) holdPermittedSpans(ctx context.Context, spans []keyspan.Span, timestamp client.Timestamp) error {
	_, err := importer.addHold(ctx, GetHull(spans), timestamp)
	switch {
	case !errors.Is(err, ErrHoldDenied):
		return err
	case len(spans) > 1 && len(spans) <= maxBisectedSpanCount:
		if err := importer.holdPermittedSpans(ctx, spans[:len(spans)/2], timestamp); err != nil {
			return err
		}
		return importer.holdPermittedSpans(ctx, spans[len(spans)/2:], timestamp)
	}
	importer.holdDenialNotice.Do(func() {
		importer.PrintNotice("The undo has no hold of some rows, and fails if they leave the history: %v", err)
	})
	return nil
}

// addHold is HoldHistory until UndoChanges.Finish.
func (importer *Importer) addHold(ctx context.Context, span keyspan.Span, timestamp client.Timestamp) (held client.Timestamp, _ error) {
	held, release, err := importer.HoldHistory(ctx, span, timestamp)
	if err == nil {
		importer.Changes.AddHold(release)
	}
	return held, err
}

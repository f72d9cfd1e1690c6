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

// maxSeparateHoldCount bounds the holds that replace a denied hull, which count toward the user's quota.
const maxSeparateHoldCount = 64

// ErrHoldDenied means that the user lacks a key of a hold's span, or the right to delay erasure for so long.
var ErrHoldDenied = errors.New("the undo's hold is denied")

// purgedSpan has the purges with one span, oldest first. They can share a hold.
type purgedSpan struct {
	span   keyspan.Span
	purges []*pb.Purge
}

// holdPlannedPurges is holdPurges for the target. If all its purges have left the history, it turns to those that its policy has made since.
func (undo *Undo) holdPlannedPurges(ctx context.Context) error {
	for target := undo.Target; ; {
		holdError := undo.holdReadablePurges(ctx, slices.Clone(target.Purges))
		if !errors.Is(holdError, client.ErrBelowGCThreshold) || target.PolicyID == "" {
			return holdError
		}
		current, err := undo.importer.FindPolicyTarget(ctx, target.PolicyID)
		if err != nil {
			return err
		}
		undo.LostPurges = append(undo.LostPurges, target.Purges...)
		if target.Purges = slices.DeleteFunc(current.Purges, undo.isLost); len(target.Purges) == 0 {
			return holdError
		}
		if err := undo.importer.repeatLastCheck(ctx, target); err != nil {
			return err
		}
	}
}

// holdReadablePurges is holdPurges, and then checks that the user may read the rows. A purge that left the history before its hold
// needs read-held, and any other stays readable under that hold.
func (undo *Undo) holdReadablePurges(ctx context.Context, purges []*pb.Purge) error {
	if err := undo.holdPurges(ctx, slices.Clone(purges)); err != nil {
		return err
	}
	for _, group := range undo.groupBySpan(slices.DeleteFunc(purges, undo.isLost)) {
		options := client.ScanOptions{Timestamp: client.Timestamp(group.purges[0].CommitTimestamp - 1), KeysOnly: true, Limit: 1}
		for _, part := range splitAtShards([]keyspan.Span{group.span}, undo.importer.Routes.Routes) {
			for _, err := range undo.importer.Cluster.Scan(ctx, convertSpan(part), options).All() {
				if err != nil {
					return fmt.Errorf("read the rows of purge %s: %w", group.purges[0].Id, err)
				}
			}
		}
	}
	return nil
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

// holdPermittedSpans holds spans, which are disjoint and in key order. The user may lack the keys between them, so each hold covers
// as many as are permitted. It fails with ErrHoldDenied unless it has held all.
func (importer *Importer) holdPermittedSpans(ctx context.Context, spans []keyspan.Span, timestamp client.Timestamp) error {
	for range maxSeparateHoldCount {
		heldCount, err := importer.holdLeadingSpans(ctx, spans, timestamp)
		if spans = spans[heldCount:]; err != nil || len(spans) == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrHoldDenied, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		"the spans need more than %d holds, because the user lacks the keys between them", maxSeparateHoldCount))
}

// holdLeadingSpans holds the hull of the longest permitted prefix of spans, which it finds by bisection. It fails if that is empty.
func (importer *Importer) holdLeadingSpans(ctx context.Context, spans []keyspan.Span, timestamp client.Timestamp) (heldCount int, _ error) {
	var releaseHeld func(isInterrupted bool)
	defer func() {
		if releaseHeld != nil {
			importer.Changes.AddHold(releaseHeld)
		}
	}()
	for count, maxCount := len(spans), len(spans); heldCount < maxCount; count = (heldCount + maxCount + 1) / 2 {
		switch _, release, err := importer.HoldHistory(ctx, GetHull(spans[:count]), timestamp); {
		case errors.Is(err, ErrHoldDenied) && count > 1:
			maxCount = count - 1
		case err != nil:
			return heldCount, err
		default:
			if releaseHeld != nil {
				releaseHeld(false)
			}
			heldCount, releaseHeld = count, release
		}
	}
	return heldCount, nil
}

// addHold is HoldHistory until UndoChanges.Finish.
func (importer *Importer) addHold(ctx context.Context, span keyspan.Span, timestamp client.Timestamp) (held client.Timestamp, _ error) {
	held, release, err := importer.HoldHistory(ctx, span, timestamp)
	if err == nil {
		importer.Changes.AddHold(release)
	}
	return held, err
}

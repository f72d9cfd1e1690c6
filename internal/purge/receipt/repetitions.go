package receipt

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// The watermark passes a purge that a recovery has given up, because no file marks its rows as deleted.
// Those rows are erased only with a later purge that repeats it.

// ListGivenUp returns the purges that a recovery may have given up, oldest first.
func (catalog *Catalog) ListGivenUp(ctx context.Context, progress *Progress) (found []*pb.Purge, _ error) {
	for _, window := range progress.recoveries.ListPurgeWindows() {
		request := &pb.ListPurgesRequest{
			Span: pb.NewSpan(window.Span), CommittedAfter: window.After, PageToken: formatTimestamp(hlc.Timestamp(window.Through + 1)),
		}
		err := catalog.visitPurges(ctx, request, progress, func(purge *pb.Purge) {
			if purge.State == pb.PurgeState_PURGE_STATE_GIVEN_UP {
				found = append(found, purge)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for mark, err := range catalog.scanRows(ctx, makePrefixSpan(givenUpPrefix), false, 0) {
		var purge *pb.Purge
		if err == nil {
			purge, err = catalog.FindByID(ctx, string(mark.Key[len(givenUpPrefix):]))
		}
		if err != nil {
			return nil, err
		}
		if purge.GetState() == pb.PurgeState_PURGE_STATE_GIVEN_UP {
			if err := catalog.DescribeErasure(ctx, progress, purge); err != nil {
				return nil, err
			}
			found = append(found, purge)
		}
	}
	slices.SortFunc(found, func(left, right *pb.Purge) int { return cmp.Compare(left.Id, right.Id) })
	return slices.CompactFunc(found, func(left, right *pb.Purge) bool { return left.Id == right.Id }), nil
}

// NeedsRepetition reports whether a span or key of a given-up purge lies in no erased purge with at least its cutoff.
// It is false once the receipt is undone or has expired.
func (catalog *Catalog) NeedsRepetition(ctx context.Context, givenUp *pb.Purge, progress *Progress) (bool, error) {
	current, err := catalog.FindByID(ctx, givenUp.Id)
	if err != nil || current == nil || current.State == pb.PurgeState_PURGE_STATE_UNDONE {
		return false, err
	}
	for remaining := current.ListCoveredSpans(); len(remaining) > 0; {
		first := remaining[0]
		request := &pb.ListPurgesRequest{Span: first, CommittedAfter: current.CommitTimestamp}
		err := catalog.visitPurges(ctx, request, progress, func(later *pb.Purge) {
			if later.State == pb.PurgeState_PURGE_STATE_ERASED && later.Cutoff >= current.Cutoff {
				remaining = slices.DeleteFunc(remaining, func(span *pb.Span) bool { return containsSpan(later, span) })
			}
		})
		if err != nil || len(remaining) > 0 && remaining[0] == first {
			return true, err
		}
	}
	return false, nil
}

func containsSpan(purge *pb.Purge, span *pb.Span) bool {
	_, hasKey := slices.BinarySearchFunc(purge.Keys, span.Start, bytes.Compare)
	return hasKey && keyspan.FromKey(span.Start).Equal(span.GetKeySpan()) ||
		slices.ContainsFunc(purge.Spans, func(purged *pb.Span) bool { return purged.GetKeySpan().ContainsSpan(span.GetKeySpan()) })
}

// visitPurges passes the purges of all pages of request, with their states, to visit. It changes request.
func (catalog *Catalog) visitPurges(ctx context.Context, request *pb.ListPurgesRequest, progress *Progress, visit func(*pb.Purge)) error {
	for {
		page, err := catalog.List(ctx, request)
		if err == nil {
			err = catalog.DescribeErasure(ctx, progress, page.Purges...)
		}
		if err != nil {
			return err
		}
		for _, purge := range page.Purges {
			visit(purge)
		}
		if page.NextPageToken == "" {
			return nil
		}
		request.PageToken = page.NextPageToken
	}
}

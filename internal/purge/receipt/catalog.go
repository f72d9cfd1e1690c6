package receipt

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	defaultListLength = 100
	maxListLength     = 10_000
	// maxListBytes ends a page of receipts early.
	maxListBytes = 2 << 20
	// readConcurrency bounds the reads that one request has in flight.
	readConcurrency = 16
	// publicationPollCount is the number of reads that wait for a new receipt, which usually spares a visit of all shards.
	publicationPollCount = 25
)

// ServeFunc runs one request and waits for it. A failed request returns its *pb.Error.
type ServeFunc func(context.Context, *pb.Request) (*pb.Response, error)

// Catalog reads receipts. It blocks, and is safe for concurrent use.
// The purges that it returns lack what Progress.DescribeErasure adds.
type Catalog struct {
	// ServeSystem is the blocking form of Service.ServeSystem.
	ServeSystem ServeFunc
	// WaitForReceipts is the blocking form of the coordinator's. Only FindPurge needs it.
	WaitForReceipts func(context.Context) error
}

func (catalog *Catalog) getRow(ctx context.Context, key string) (*pb.Row, error) {
	response, err := catalog.ServeSystem(ctx, &pb.Request{Get: &pb.GetRequest{Key: []byte(key)}})
	return response.GetGet().GetRow(), err
}

func (catalog *Catalog) getNameRow(ctx context.Context, kind NameRowKind, name string) (*pb.Row, error) {
	row, err := catalog.getRow(ctx, string(kind.MakeKey(name)))
	if row != nil || err != nil {
		return row, err
	}
	return catalog.getRow(ctx, string(kind.makeLegacyKey(name)))
}

func (catalog *Catalog) readPage(ctx context.Context, scan *pb.ScanRequest) (rows []*pb.Row, remaining *pb.Span, _ error) {
	response, err := catalog.ServeSystem(ctx, &pb.Request{Scan: scan})
	if err != nil {
		return nil, nil, err
	}
	var page pb.ScanResponse
	err = page.UnmarshalVT(response.Scan.EncodedRows)
	return page.Rows, response.Scan.RemainingSpan, err
}

// scanRows yields the latest rows of span, page by page. An error is yielded last.
func (catalog *Catalog) scanRows(ctx context.Context, span keyspan.Span, reverse bool, pageLength int) iter.Seq2[*pb.Row, error] {
	return catalog.scanRowsAfter(ctx, span, 0, reverse, pageLength)
}

// scanRowsAfter is scanRows for the rows whose timestamps are above writtenAfter.
func (catalog *Catalog) scanRowsAfter(ctx context.Context, span keyspan.Span, writtenAfter hlc.Timestamp, reverse bool, pageLength int,
) iter.Seq2[*pb.Row, error] {
	return func(yield func(*pb.Row, error) bool) {
		for remaining := pb.NewSpan(span); remaining != nil && !span.IsEmpty(); {
			scan := &pb.ScanRequest{Span: remaining, Reverse: reverse, Limit: uint32(pageLength), WrittenAfter: uint64(writtenAfter)}
			rows, unread, err := catalog.readPage(ctx, scan)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, row := range rows {
				if !yield(row, nil) {
					return
				}
			}
			remaining = unread
		}
	}
}

// scanReceipts yields the complete receipts whose rows lie in span, newest first.
func (catalog *Catalog) scanReceipts(ctx context.Context, span keyspan.Span, pageLength int) iter.Seq2[*pb.Purge, error] {
	return func(yield func(*pb.Purge, error) bool) {
		purge := new(pb.Purge)
		for row, err := range catalog.scanRows(ctx, span, true, pageLength) {
			var part shardpb.Receipt
			if err == nil {
				err = part.UnmarshalVT(row.Value)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if getPurgeID(row.Key) != purge.Id {
				purge = part.ToPurge()
			} else {
				purge.Spans, purge.Keys = append(part.Spans, purge.Spans...), append(part.Keys, purge.Keys...)
			}
			if isFirstPart(row.Key) && !yield(purge, nil) {
				return
			}
		}
	}
}

// mergePartitions yields the receipts in ids, newest first. The caller probably needs about expectedCount.
func (catalog *Catalog) mergePartitions(ctx context.Context, ids keyspan.Span, expectedCount int) iter.Seq2[*pb.Purge, error] {
	type cursor struct {
		next func() (*pb.Purge, error, bool)
		// purge is nil at the end of the partition.
		purge *pb.Purge
	}
	pageLength := 2*expectedCount/len(partitionDigits) + 2 // Few partitions hold more than twice their share.
	return func(yield func(*pb.Purge, error) bool) {
		var cursors []*cursor
		var group errgroup.Group
		for _, partition := range listPartitions() {
			next, stop := iter.Pull2(catalog.scanReceipts(ctx, keyspan.AddPrefix(partition, ids), pageLength))
			defer stop()
			added := &cursor{next: next}
			cursors = append(cursors, added)
			group.Go(func() (err error) {
				added.purge, err, _ = next()
				return err
			})
		}
		err, previousID := group.Wait(), ""
		for err == nil {
			newest := slices.MaxFunc(cursors, func(left, right *cursor) int { return cmp.Compare(left.purge.GetId(), right.purge.GetId()) })
			// A receipt whose publication was repeated after an upgrade is in the legacy partition too.
			if newest.purge == nil || newest.purge.Id != previousID && !yield(newest.purge, nil) {
				return
			}
			previousID = newest.purge.Id
			newest.purge, err, _ = newest.next()
		}
		yield(nil, err)
	}
}

// FindByID returns the purge with a well-formed ID, or nil if no such receipt is published.
func (catalog *Catalog) FindByID(ctx context.Context, purgeID string) (*pb.Purge, error) {
	purge, err := catalog.readReceipt(ctx, purgeID)
	if purge == nil {
		return nil, err
	}
	return purge, catalog.addMarkedStates(ctx, []*pb.Purge{purge})
}

// readReceipt is FindByID without the state PURGE_STATE_UNDONE.
func (catalog *Catalog) readReceipt(ctx context.Context, purgeID string) (*pb.Purge, error) {
	for _, partition := range []string{getPartition(purgeID), legacyPartition} {
		for purge, err := range catalog.scanReceipts(ctx, makePrefixSpan(partition+purgeID+"/"), 0) {
			return purge, err
		}
	}
	return nil, nil
}

// FindByName returns the purge with the given name, or nil.
func (catalog *Catalog) FindByName(ctx context.Context, name string) (*pb.Purge, error) {
	row, err := catalog.getNameRow(ctx, NameRow, name)
	if row == nil {
		return nil, err
	}
	return catalog.FindByID(ctx, string(row.Value))
}

// IsClaimed reports whether a write with the given name has begun, and has not released the name.
func (catalog *Catalog) IsClaimed(ctx context.Context, name string) (bool, error) {
	row, err := catalog.getNameRow(ctx, ClaimRow, name)
	return len(row.GetValue()) > 0, err
}

// FindPurge returns the purge with the request's ID or name. It returns nil only if no shard holds the receipt either.
func (catalog *Catalog) FindPurge(ctx context.Context, request *pb.GetPurgeRequest) (found *pb.Purge, err error) {
	for pollCount := 0; ; pollCount++ {
		mayArrive := true
		if request.Id != "" {
			found, err = catalog.FindByID(ctx, request.Id)
		} else if mayArrive, err = catalog.IsClaimed(ctx, request.Name); err == nil {
			found, err = catalog.FindByName(ctx, request.Name)
		}
		if found != nil || err != nil || !mayArrive || pollCount > publicationPollCount {
			return found, err
		}
		if pollCount < publicationPollCount {
			time.Sleep(publishInterval)
		} else if err := catalog.WaitForReceipts(ctx); err != nil {
			return nil, err
		}
	}
}

// List returns one page of receipts, newest first. The request's span is valid or unset.
func (catalog *Catalog) List(ctx context.Context, request *pb.ListPurgesRequest) (*pb.ListPurgesResponse, error) {
	limit := int(min(cmp.Or(request.Limit, defaultListLength), maxListLength))
	// The page holds purge IDs in ids, which is empty or lacks an upper bound as a key span does.
	ids := keyspan.Span{Start: makeSpanAfter("", hlc.Timestamp(request.CommittedAfter)).Start, End: []byte(request.PageToken)}
	purges := catalog.mergePartitions(ctx, ids, limit)
	span := request.Span.GetKeySpan()
	if len(span.Start) > 0 || !span.IsUnbounded() {
		purges = catalog.searchReceipts(ctx, span, ids, hlc.Timestamp(request.CommittedAfter), limit)
	}
	response, pageBytes := new(pb.ListPurgesResponse), 0
	for purge, err := range purges {
		if err != nil {
			return nil, err
		}
		if !purge.OverlapsSpan(span) {
			continue
		}
		if len(response.Purges) == limit || pageBytes >= maxListBytes {
			response.NextPageToken = response.Purges[len(response.Purges)-1].Id
			break
		}
		response.Purges, pageBytes = append(response.Purges, purge), pageBytes+purge.SizeVT()
	}
	err := catalog.addMarkedStates(ctx, response.Purges)
	if err != nil {
		return nil, err
	}
	// This is read last, so that it covers the rows that expired during the scan.
	expired, err := catalog.getRow(ctx, expiredKey)
	bounds := parseExpiryBounds(expired)
	response.ExpiredThrough = uint64(max(bounds.complete, bounds.partial))
	return response, err
}

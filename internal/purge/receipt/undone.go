package receipt

import (
	"context"
	"slices"
	"strings"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const (
	// undonePrefix is followed by the ID of an undone purge. The row is empty. It lies outside rowPrefix and never expires:
	// a receipt that is published again would otherwise outlast it, and be reported erased.
	undonePrefix = "purge-undone/"
	// maxUndoneCacheBytes is the size at which undoneCache is emptied.
	maxUndoneCacheBytes = 16 << 20
)

// undoneCache holds receipts that are known to be undone, so that the chunks of a load need not read them again.
type undoneCache struct {
	receipts  map[string]*shardpb.Receipt
	byteCount int
}

func (cache *undoneCache) addReceipt(receipt *shardpb.Receipt) {
	if cache.receipts == nil || cache.byteCount >= maxUndoneCacheBytes {
		*cache = undoneCache{receipts: map[string]*shardpb.Receipt{}}
	}
	cache.receipts[receipt.GetPurgeID()] = receipt
	cache.byteCount += receipt.SizeVT()
}

// MarkUndone gives purge, a published receipt, the state PURGE_STATE_UNDONE. It calls done with the IDs of the undone
// purges that overlap the hull of its keys and did not commit before it. Those include its own.
func (service *Service) MarkUndone(purge *pb.Purge, done func(undoneIDs []string, failure *pb.Error)) {
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte(undonePrefix + purge.Id)}}}
	service.serve(&pb.Request{Write: write}, func(response *pb.Response) {
		if response.Error != nil {
			done(nil, response.Error)
			return
		}
		marks := makeSpanAfter(undonePrefix, hlc.Timestamp(purge.CommitTimestamp-1))
		service.listUndoneIDs(shardpb.GetHull(shardpb.MergeSpans(purge.ListCoveredSpans())), service.listRecoveredMarks(marks), pb.NewSpan(marks), nil, done)
	})
}

// listRecoveredMarks returns the marks in span that the plans of recoveries imply. The system shards may store them too.
func (service *Service) listRecoveredMarks(span keyspan.Span) (marks []*pb.Row) {
	for _, plan := range service.options.Directory.GetRecoveries() {
		for _, purgeID := range plan.UndonePurgeIds {
			if key := []byte(undonePrefix + purgeID); span.ContainsKey(key) {
				marks = append(marks, &pb.Row{Key: key})
			}
		}
	}
	return marks
}

// listUndoneIDs appends to undoneIDs the purges of marks, and of the marks in unread, that overlap hull.
func (service *Service) listUndoneIDs(hull keyspan.Span, marks []*pb.Row, unread *pb.Span, undoneIDs []string,
	done func([]string, *pb.Error),
) {
	proceed := func(failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			service.listUndoneIDs(hull, marks, unread, undoneIDs, done)
		}
	}
	switch {
	case len(marks) > 0:
		service.FindReceipt(string(marks[0].Key[len(undonePrefix):]), func(receipt *shardpb.Receipt, failure *pb.Error) {
			if receipt != nil && receipt.ToPurge().OverlapsSpan(hull) {
				undoneIDs = append(undoneIDs, receipt.GetPurgeID())
			}
			marks = marks[1:]
			proceed(failure)
		})
	case unread != nil:
		service.readPage(&pb.ScanRequest{Span: unread}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
			marks, unread = rows, remaining
			proceed(failure)
		})
	default:
		done(slices.Compact(slices.Sorted(slices.Values(undoneIDs))), nil)
	}
}

// FindUndoneReceipts calls done with the immutable receipts of purgeIDs. It fails with INVALID_ARGUMENT unless each is undone.
func (service *Service) FindUndoneReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error)) {
	service.appendUndoneReceipts(nil, slices.Compact(slices.Sorted(slices.Values(purgeIDs))), done)
}

func (service *Service) appendUndoneReceipts(receipts []*shardpb.Receipt, purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error)) {
	for len(purgeIDs) > 0 && service.undone.receipts[purgeIDs[0]] != nil {
		receipts, purgeIDs = append(receipts, service.undone.receipts[purgeIDs[0]]), purgeIDs[1:]
	}
	if len(purgeIDs) == 0 {
		done(receipts, nil)
		return
	}
	service.readUndoneReceipt(purgeIDs[0], func(receipt *shardpb.Receipt, failure *pb.Error) {
		switch {
		case failure != nil:
			done(nil, failure)
		case receipt == nil:
			done(nil, pb.NewInvalidError("undone_purge_ids has %.40q, but no receipt with that ID is marked undone", purgeIDs[0]))
		default:
			service.undone.addReceipt(receipt)
			service.appendUndoneReceipts(receipts, purgeIDs, done)
		}
	})
}

// readUndoneReceipt calls done with the receipt of purgeID, or with nil unless that exists and is undone.
func (service *Service) readUndoneReceipt(purgeID string, done func(*shardpb.Receipt, *pb.Error)) {
	if _, isValid := shardpb.ParsePurgeID(purgeID); !isValid {
		done(nil, nil)
		return
	}
	if service.options.Directory.GetRecoveries().IsPurgeUndone(purgeID) {
		service.FindReceipt(purgeID, done)
		return
	}
	service.getRows([][]byte{[]byte(undonePrefix + purgeID)}, func(marks []*pb.Row, failure *pb.Error) {
		if len(marks) == 0 {
			done(nil, failure)
		} else {
			service.FindReceipt(purgeID, done)
		}
	})
}

// addUndoneStates sets the state of those purges that are undone. They are in descending order of their IDs.
func (catalog *Catalog) addUndoneStates(ctx context.Context, purges []*pb.Purge) error {
	if len(purges) == 0 {
		return nil
	}
	ids := keyspan.Span{Start: []byte(purges[len(purges)-1].Id), End: keyspan.GetSuccessor([]byte(purges[0].Id))}
	for mark, err := range catalog.scanRows(ctx, keyspan.AddPrefix(undonePrefix, ids), false, 0) {
		if err != nil {
			return err
		}
		index, isFound := slices.BinarySearchFunc(purges, string(mark.Key[len(undonePrefix):]), func(purge *pb.Purge, id string) int {
			return strings.Compare(id, purge.Id)
		})
		if isFound {
			purges[index].State = pb.PurgeState_PURGE_STATE_UNDONE
		}
	}
	return nil
}

// CountUndone returns the number of undone purges that committed after committedAfter. It never decreases.
func (catalog *Catalog) CountUndone(ctx context.Context, committedAfter hlc.Timestamp) (count int, _ error) {
	for _, err := range catalog.scanRows(ctx, makeSpanAfter(undonePrefix, committedAfter), false, 0) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}

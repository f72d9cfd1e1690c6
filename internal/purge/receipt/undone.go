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
		service.ListUndoneIDs(shardpb.GetHull(shardpb.MergeSpans(purge.ListCoveredSpans())), hlc.Timestamp(purge.CommitTimestamp-1), done)
	})
}

// ListUndoneIDs calls done with the IDs of the undone purges that overlap span and committed above after.
func (service *Service) ListUndoneIDs(span keyspan.Span, after hlc.Timestamp, done func(undoneIDs []string, failure *pb.Error)) {
	marks := makeSpanAfter(undonePrefix, after)
	service.listUndoneIDs(span, service.listRecoveredMarks(marks), pb.NewSpan(marks), nil, done)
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
// It waits until the ledger has their marks, because the rows that a load returns reach the backups.
func (service *Service) FindUndoneReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error)) {
	isCached := !slices.ContainsFunc(purgeIDs, func(purgeID string) bool { return service.undone.receipts[purgeID] == nil })
	service.appendUndoneReceipts(nil, slices.Compact(slices.Sorted(slices.Values(purgeIDs))), func(receipts []*shardpb.Receipt, failure *pb.Error) {
		if failure != nil || isCached {
			done(receipts, failure)
			return
		}
		service.backups.WaitForMarks(func(failure *pb.Error) {
			for _, receipt := range receipts {
				if failure == nil && service.undone.receipts[receipt.GetPurgeID()] == nil {
					service.undone.addReceipt(receipt)
				}
			}
			done(receipts, failure)
		})
	})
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
			service.appendUndoneReceipts(append(receipts, receipt), purgeIDs[1:], done)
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

// addMarkedStates sets the state of those purges that have a mark. They are in descending order of their IDs.
func (catalog *Catalog) addMarkedStates(ctx context.Context, purges []*pb.Purge) (err error) {
	for _, kind := range markKinds {
		if len(purges) > 0 && err == nil {
			err = catalog.addMarkedState(ctx, purges, kind.prefix, kind.state)
		}
	}
	return err
}

func (catalog *Catalog) addMarkedState(ctx context.Context, purges []*pb.Purge, prefix string, state pb.PurgeState) error {
	ids := keyspan.Span{Start: []byte(purges[len(purges)-1].Id), End: keyspan.GetSuccessor([]byte(purges[0].Id))}
	for mark, err := range catalog.scanRows(ctx, keyspan.AddPrefix(prefix, ids), false, 0) {
		if err != nil {
			return err
		}
		index, isFound := slices.BinarySearchFunc(purges, string(mark.Key[len(prefix):]), func(purge *pb.Purge, id string) int {
			return strings.Compare(id, purge.Id)
		})
		if isFound {
			purges[index].State = state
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

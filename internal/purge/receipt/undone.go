package receipt

import (
	"cmp"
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

// CheckUndo is MarkUndone without the mark. It also fails if the loads would wait in vain for the ledger to have that.
func (service *Service) CheckUndo(purge *pb.Purge, policyID string, done func(undoneIDs []string, failure *pb.Error)) {
	service.PrepareMark(purge, policyID, func(undoneIDs []string, _ *pb.Precondition, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
		} else {
			service.backups.CheckLedger(func(failure *pb.Error) { done(undoneIDs, failure) })
		}
	})
}

// PrepareMark calls done with the result that MarkUndone would have, and with the precondition
// under which purge still replaces no other receipt, or nil if that does not matter.
func (service *Service) PrepareMark(purge *pb.Purge, policyID string, done func(undoneIDs []string, unreplaced *pb.Precondition, _ *pb.Error)) {
	listIDs := func(unreplaced *pb.Precondition) {
		service.listUndoneIDs(purge, func(undoneIDs []string, failure *pb.Error) { done(undoneIDs, unreplaced, failure) })
	}
	if policyID != "" && policyID != purge.PolicyId {
		done(nil, nil, pb.NewInvalidError("policy_id is %.64q, but purge %s has %q", policyID, purge.Id, purge.PolicyId))
		return
	} else if policyID == purge.PolicyId {
		listIDs(nil)
		return
	}
	latestKey := makeLatestKey(&shardpb.Receipt{PolicyId: purge.PolicyId, Spans: purge.Spans})
	service.getRow(latestKey, func(row *pb.Row, failure *pb.Error) {
		var latest shardpb.Receipt
		switch failure = cmp.Or(failure, convertDecodeError(latest.UnmarshalVT(row.GetValue()))); {
		case failure != nil:
			done(nil, nil, failure)
		case row != nil && latest.GetPurgeID() == purge.Id:
			done(nil, nil, pb.NewInvalidError("the receipt of purge %s stands for the earlier erased purges of %s, whose rows would return too; "+
				"undo the policy by its ID instead", purge.Id, purge.PolicyId))
		default:
			listIDs(&pb.Precondition{Key: []byte(latestKey), IfTimestamp: row.GetTimestamp(), IfAbsent: row == nil})
		}
	})
}

// MarkUndone gives purge, a published receipt, the state PURGE_STATE_UNDONE. policyID is that of MarkPurgeUndoneRequest, and fence
// that of WriteUndoneMarks. It calls done with its own ID, and those of the undone purges that overlap it and did not commit before it.
func (service *Service) MarkUndone(purge *pb.Purge, policyID string, fence *pb.Precondition, done func(undoneIDs []string, failure *pb.Error)) {
	service.PrepareMark(purge, policyID, func(undoneIDs []string, unreplaced *pb.Precondition, failure *pb.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		write := NewMarkWrite([]string{purge.Id}, fence)
		if unreplaced != nil {
			write.Precondition, write.Preconditions = nil, []*pb.Precondition{unreplaced}
			if fence != nil {
				write.Preconditions = append(write.Preconditions, fence)
			}
		}
		service.writeRows(write, func(failure *pb.Error) {
			if unreplaced != nil && failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED && failure.PreconditionIndex == 0 {
				service.MarkUndone(purge, policyID, fence, done)
			} else {
				done(undoneIDs, failure)
			}
		})
	})
}

// WriteUndoneMarks marks all of purgeIDs, which are distinct, or none. fence, unless it is nil, is the precondition.
func (service *Service) WriteUndoneMarks(purgeIDs []string, fence *pb.Precondition, done func(*pb.Error)) {
	service.writeRows(NewMarkWrite(purgeIDs, fence), done)
}

// NewMarkWrite returns the write of WriteUndoneMarks.
func NewMarkWrite(purgeIDs []string, fence *pb.Precondition) *pb.WriteRequest {
	write := &pb.WriteRequest{Precondition: fence}
	for _, purgeID := range purgeIDs {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: []byte(undonePrefix + purgeID)})
	}
	return write
}

// FindReceipts is FindUndoneReceipts for purges in any state.
func (service *Service) FindReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error)) {
	service.appendReceipts(nil, slices.Compact(slices.Sorted(slices.Values(purgeIDs))), false, done)
}

// FindUndoneReceipts calls done with the immutable receipts of purgeIDs. It fails with INVALID_ARGUMENT unless each is undone.
// It waits until the ledger has their marks, because the rows that a load returns reach the backups.
func (service *Service) FindUndoneReceipts(purgeIDs []string, done func([]*shardpb.Receipt, *pb.Error)) {
	isCached := !slices.ContainsFunc(purgeIDs, func(purgeID string) bool { return service.undone.receipts[purgeID] == nil })
	service.appendReceipts(nil, slices.Compact(slices.Sorted(slices.Values(purgeIDs))), true, func(receipts []*shardpb.Receipt, failure *pb.Error) {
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

func (service *Service) appendReceipts(receipts []*shardpb.Receipt, purgeIDs []string, requiresMark bool, done func([]*shardpb.Receipt, *pb.Error)) {
	for len(purgeIDs) > 0 && service.undone.receipts[purgeIDs[0]] != nil {
		receipts, purgeIDs = append(receipts, service.undone.receipts[purgeIDs[0]]), purgeIDs[1:]
	}
	if len(purgeIDs) == 0 {
		done(receipts, nil)
		return
	}
	service.readUndoneReceipt(purgeIDs[0], requiresMark, func(receipt *shardpb.Receipt, failure *pb.Error) {
		switch {
		case failure != nil:
			done(nil, failure)
		case receipt == nil:
			done(nil, pb.NewInvalidError("undone_purge_ids has %.40q, but no receipt with that ID is marked undone", purgeIDs[0]))
		default:
			service.appendReceipts(append(receipts, receipt), purgeIDs[1:], requiresMark, done)
		}
	})
}

// readUndoneReceipt calls done with the receipt of purgeID, or with nil unless that exists and, with requiresMark, is undone.
func (service *Service) readUndoneReceipt(purgeID string, requiresMark bool, done func(*shardpb.Receipt, *pb.Error)) {
	if _, isValid := shardpb.ParsePurgeID(purgeID); !isValid {
		done(nil, nil)
		return
	}
	if !requiresMark || service.options.Directory.GetRecoveries().IsPurgeUndone(purgeID) {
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

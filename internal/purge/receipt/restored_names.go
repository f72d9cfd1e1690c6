package receipt

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// nameWriteCount is the number of names that RestoreNames reads and writes at a time.
const nameWriteCount = 64

// RestoreNames gives each of receipts, which are stored, its name unless a later receipt has that.
// claims has their encoded claims, by purge ID. It keeps the claim of a run without a receipt.
func (service *Service) RestoreNames(receipts []*shardpb.Receipt, claims map[string][]byte, done func(*pb.Error)) {
	newestIDs := map[string]string{}
	for _, receipt := range receipts {
		if receipt.Name != "" {
			newestIDs[receipt.Name] = max(newestIDs[receipt.Name], receipt.GetPurgeID())
		}
	}
	var restorePage func(remaining []string)
	restorePage = func(remaining []string) {
		if len(remaining) == 0 {
			done(nil)
			return
		}
		names := remaining[:min(len(remaining), nameWriteCount)]
		service.writeNames(names, newestIDs, claims, func(failure *pb.Error) {
			switch {
			case failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED:
				restorePage(remaining)
			case failure != nil:
				done(failure)
			default:
				restorePage(remaining[len(names):])
			}
		})
	}
	restorePage(slices.Sorted(maps.Keys(newestIDs)))
}

// writeNames makes one attempt. It fails with PRECONDITION_FAILED if one of names has changed since it was read.
func (service *Service) writeNames(names []string, purgeIDs map[string]string, claims map[string][]byte, done func(*pb.Error)) {
	var keys [][]byte
	for _, name := range names {
		keys = append(keys, NameRow.MakeKey(name), ClaimRow.MakeKey(name))
	}
	service.getRows(keys, func(rows []*pb.Row, failure *pb.Error) {
		rowsByKey := map[string]*pb.Row{}
		for _, row := range rows {
			rowsByKey[string(row.Key)] = row
		}
		var writes []*pb.WriteRequest
		for _, name := range names {
			if write := planNameWrite(name, purgeIDs[name], claims[purgeIDs[name]], rowsByKey); write != nil {
				writes = append(writes, write)
			}
		}
		if failure != nil || len(writes) == 0 {
			done(failure)
			return
		}
		activeCount := len(writes)
		for _, write := range writes {
			service.writeRows(write, func(writeFailure *pb.Error) {
				failure = cmp.Or(failure, writeFailure)
				if activeCount--; activeCount == 0 {
					done(failure)
				}
			})
		}
	})
}

// planNameWrite returns nil if name belongs to a later purge, or lacks nothing. Each write replaces the claim's row, so that
// it fails the concurrent writes of the name, and those of its runs.
func planNameWrite(name, purgeID string, claim []byte, rowsByKey map[string]*pb.Row) *pb.WriteRequest {
	nameKey, claimKey := NameRow.MakeKey(name), ClaimRow.MakeKey(name)
	storedID, claimRow := rowsByKey[string(nameKey)].GetValue(), rowsByKey[string(claimKey)]
	addsClaim := len(claim) > 0 && len(claimRow.GetValue()) == 0
	if order := bytes.Compare(storedID, []byte(purgeID)); order > 0 || order == 0 && !addsClaim {
		return nil
	}
	var stored purgepb.Claim
	if stored.UnmarshalVT(claimRow.GetValue()) == nil && stored.Id != nil && !stored.BelongsTo(string(storedID)) {
		claim = claimRow.Value
	}
	return &pb.WriteRequest{
		Mutations:    []*pb.Mutation{{Key: nameKey, Value: []byte(purgeID)}, {Key: claimKey, Value: claim}},
		Precondition: &pb.Precondition{Key: claimKey, IfAbsent: claimRow == nil, IfTimestamp: claimRow.GetTimestamp()},
	}
}

package receipt

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The fingerprint in a claim of format version 1 covers the values of its batch, and would confirm a guess of an erased value.
// The directory's leader removes those fingerprints once. Their names then refuse every rerun.

// valueHashRemoval is the pass over all claims. After a failure, the next period starts it again.
type valueHashRemoval struct {
	service *Service
	// isStarted is set while a pass runs, and after one is complete.
	isStarted bool
	// upgradeTimestamp is at or above the commits and the unfinished claims of format version 1.
	upgradeTimestamp hlc.Timestamp
}

func (removal *valueHashRemoval) startPass() {
	if removal.isStarted {
		return
	}
	removal.isStarted, removal.upgradeTimestamp = true, hlc.MaxTimestamp
	removal.service.getRows([][]byte{[]byte(uncheckedThroughKey), []byte(valueHashesRemovedKey)}, func(rows []*pb.Row, failure *pb.Error) {
		if removal.stopIfFailed(failure) {
			return
		}
		for _, row := range rows {
			if string(row.Key) == valueHashesRemovedKey {
				return
			}
			removal.upgradeTimestamp = max(parseTimestamp(row.Value), hlc.Timestamp(row.Timestamp))
		}
		removal.visitClaims(nil, pb.NewSpan(keyspan.FromPrefix(ClaimRow.makeLegacyKey(""))))
	})
}

func (removal *valueHashRemoval) stopIfFailed(failure *pb.Error) bool {
	removal.isStarted = failure == nil
	return failure != nil
}

// visitClaims continues with rows, and then with the claims in remaining, which may be nil.
func (removal *valueHashRemoval) visitClaims(rows []*pb.Row, remaining *pb.Span) {
	for index, row := range rows {
		claim := new(purgepb.Claim)
		if claim.UnmarshalVT(row.Value) == nil && len(claim.Fingerprint) > 0 && claim.MayHashValues() {
			removal.rewriteClaim(row, claim, func() { removal.visitClaims(rows[index+1:], remaining) })
			return
		}
	}
	if remaining == nil {
		removal.writeRow(&pb.Mutation{Key: []byte(valueHashesRemovedKey)}, nil, func() {})
		return
	}
	removal.service.readPage(&pb.ScanRequest{Span: remaining}, func(rows []*pb.Row, remaining *pb.Span, failure *pb.Error) {
		if !removal.stopIfFailed(failure) {
			removal.visitClaims(rows, remaining)
		}
	})
}

// rewriteClaim applies RemoveValueHash to claim, the value of row, unless it is from a later format. It then calls done.
func (removal *valueHashRemoval) rewriteClaim(row *pb.Row, claim *purgepb.Claim, done func()) {
	removal.service.FindNamedReceipt(string(row.Key[len(ClaimRow.makeLegacyKey("")):]), func(receipt *shardpb.Receipt, failure *pb.Error) {
		switch {
		case removal.stopIfFailed(failure):
		case hlc.Timestamp(cmp.Or(receipt.GetCommitTimestamp(), row.Timestamp)) <= removal.upgradeTimestamp && claim.RemoveValueHash(receipt):
			removal.writeRow(&pb.Mutation{Key: row.Key, Value: shardpb.MustMarshal(claim)}, &pb.Precondition{Key: row.Key, IfTimestamp: row.Timestamp}, done)
		default:
			done()
		}
	})
}

func (removal *valueHashRemoval) writeRow(row *pb.Mutation, precondition *pb.Precondition, done func()) {
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{row}, Precondition: precondition}
	removal.service.serve(&pb.Request{Write: write}, func(response *pb.Response) {
		if !removal.stopIfFailed(response.Error) {
			done()
		}
	})
}

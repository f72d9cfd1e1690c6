package purge

import (
	"bytes"
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// The fingerprint in a claim of format version 1 covers the values of its batch, and would confirm a guess of an erased value.
// The directory's leader removes those fingerprints once. Their names then refuse every rerun.

// mayHashValues reports whether claim has only the fields of format version 1.
func mayHashValues(claim *purgepb.Claim) bool { return claim.RunId == 0 && claim.CutoffArgument == "" }

// removeValueHash empties the fingerprint of claim if mayHashValues holds, unless receipt, which may be nil, shows that
// it covers only spans. It reports whether claim has changed.
func removeValueHash(claim *purgepb.Claim, receipt *shardpb.Receipt) bool {
	if !mayHashValues(claim) || len(claim.Fingerprint) == 0 ||
		bytes.Equal(claim.Fingerprint, computeClaimFingerprint(&pb.WriteRequest{RangeDeletes: receipt.GetSpans()})) {
		return false
	}
	claim.Fingerprint = nil
	return true
}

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
		removal.visitClaims(nil, pb.NewSpan(makePrefixSpan(claimPrefix)))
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
		if claim.UnmarshalVT(row.Value) == nil && len(claim.Fingerprint) > 0 && mayHashValues(claim) {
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

// rewriteClaim applies removeValueHash to claim, the value of row, unless it is from a later format. It then calls done.
func (removal *valueHashRemoval) rewriteClaim(row *pb.Row, claim *purgepb.Claim, done func()) {
	nameKey := append([]byte(namePrefix), row.Key[len(claimPrefix):]...)
	removal.findReceipt(nameKey, func(receipt *shardpb.Receipt, failure *pb.Error) {
		switch {
		case removal.stopIfFailed(failure):
		case hlc.Timestamp(cmp.Or(receipt.GetCommitTimestamp(), row.Timestamp)) <= removal.upgradeTimestamp && removeValueHash(claim, receipt):
			removal.writeRow(&pb.Mutation{Key: row.Key, Value: mustMarshal(claim)}, &pb.Precondition{Key: row.Key, IfTimestamp: row.Timestamp}, done)
		default:
			done()
		}
	})
}

// findReceipt calls done with the receipt that the row at nameKey refers to, or nil.
func (removal *valueHashRemoval) findReceipt(nameKey []byte, done func(*shardpb.Receipt, *pb.Error)) {
	removal.service.getRows([][]byte{nameKey}, func(names []*pb.Row, failure *pb.Error) {
		if len(names) == 0 {
			done(nil, failure)
		} else {
			removal.service.FindReceipt(string(names[0].Value), done)
		}
	})
}

func (removal *valueHashRemoval) writeRow(row *pb.Mutation, precondition *pb.Precondition, done func()) {
	write := &pb.WriteRequest{Mutations: []*pb.Mutation{row}, Precondition: precondition}
	removal.service.options.Coordinator.ServeDirectory(&pb.Request{Write: write}, func(response *pb.Response) {
		if !removal.stopIfFailed(response.Error) {
			done()
		}
	})
}

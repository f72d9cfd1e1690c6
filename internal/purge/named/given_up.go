package named

import (
	"cmp"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A recovery can give up a purge on a data shard, while the directory keeps its receipt.

// checkReceipt sets isGivenUp for the receipt of an earlier run, and calls done.
func (named *namedWrite) checkReceipt(done func()) {
	receipt := named.receipt
	if requestid.IsSame(receipt.Id, named.proposed.Id) {
		done()
		return
	}
	named.options.Names.IsGivenUp(receipt, func(isGivenUp bool, failure *pb.Error) {
		if named.respondIfFailed(convertDirectoryFailure(failure)) {
			return
		}
		if isGivenUp {
			named.adoptGivenUpRun(receipt.Id, receipt.Cutoff)
		}
		done()
	})
}

// adoptGivenUpRun sets isGivenUp, and limits the claim to the cutoff of the run id. The stored claim may be absent, or a later one.
func (named *namedWrite) adoptGivenUpRun(id *pb.RequestId, cutoff uint64) {
	if named.isGivenUp = true; named.claim == nil {
		named.claim = &purgepb.Claim{Fingerprint: named.proposed.Fingerprint, Cutoff: cutoff, Id: id}
	}
	named.claim.Cutoff = min(named.claim.Cutoff, cutoff)
}

func (named *namedWrite) getRecoveries() recovery.History {
	return named.options.Directory.GetRecoveries()
}

// respondIfUnconfirmed is respondIfFailed for a failure to check a committed run.
func (named *namedWrite) respondIfUnconfirmed(failure *pb.Error) bool {
	return failure != nil && named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the purge named %q has run, but one of its shards cannot confirm that it is still applied: %s", named.name, failure.Message))
}

// answerFromClaim responds with result, the commit of the claim's request, unless a recovery may have given that up. Only a receipt
// says which recoveries precede the commit, so it then calls readAgain once that must be published, and repeatRun if it is lost.
func (named *namedWrite) answerFromClaim(result *pb.WriteResponse, readAgain, repeatRun func()) {
	coordinator, id := named.options.Coordinator, named.claim.Id
	purgeID := shardpb.MakePurgeID(shardpb.ConvertRequestID(id), hlc.Timestamp(result.CommitTimestamp))
	purge := &pb.Purge{Id: purgeID, Spans: shardpb.MergeSpans(named.write.RangeDeletes), CommitTimestamp: result.CommitTimestamp}
	purge.Keys = named.write.ListDeletedKeys()
	switch {
	case !named.getRecoveries().MayHaveGivenUp(purge):
		result.AlreadyRun = true
		named.respondWithCommit(result, id)
	case !requestid.IsSame(id, named.expiredID):
		coordinator.WaitForReceipts(func(failure *pb.Error) {
			if !named.respondIfUnconfirmed(failure) {
				named.expiredID = id
				readAgain()
			}
		})
	case !named.respondIfFailed(named.checkRepetition()):
		named.isGivenUp = true
		repeatRun()
	}
}

// isClaimGivenUp reports whether the claim is that of a given-up run, whose result on the home shard proves nothing.
func (named *namedWrite) isClaimGivenUp() bool {
	return named.isGivenUp && requestid.IsSame(named.claim.Id, cmp.Or(named.receipt.GetId(), named.lostID))
}

// checkRepetition refuses to repeat a given-up run if that could change a shard that has kept it. Only a range delete with
// the same cutoff cannot.
func (named *namedWrite) checkRepetition() *pb.Error {
	if write := named.write; len(write.Mutations) == 0 && write.Precondition == nil && !write.Purge.Seal {
		return nil
	}
	return pb.NewInvalidError("a recovery may have given up the purge named %q, wholly or in part. It had the cutoff %d, and a seal, puts, "+
		"point deletes or a precondition, which a rerun never applies twice; check its keys, and repeat it under another name", named.name, named.claim.Cutoff)
}

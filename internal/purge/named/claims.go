package named

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// nameState is what the directory stores about a purge name.
type nameState struct {
	// claim is nil if the name is free, or only its receipt remains.
	claim *purgepb.Claim
	// claimVersion is the timestamp of the claim's row, or zero. A released name keeps its row, so no version repeats.
	claimVersion uint64
	receipt      *shardpb.Receipt
	// isGivenUp is set if a recovery may have given up the receipt's purge. claim is then not nil.
	isGivenUp bool
}

// readName sets nameState and calls done, or responds with a failure.
func (named *namedWrite) readName(done func()) {
	// The claim is read first: it is written before the receipt and expires with it, so one of the two is found.
	names := named.options.Names
	names.ReadClaim(named.name, func(claim *purgepb.Claim, version uint64, failure *pb.Error) {
		if named.respondIfFailed(convertDirectoryFailure(failure)) {
			return
		}
		named.nameState = nameState{claim: claim, claimVersion: version}
		names.FindNamedReceipt(named.name, func(receipt *shardpb.Receipt, failure *pb.Error) {
			switch named.receipt = receipt; {
			case named.respondIfFailed(convertDirectoryFailure(failure)):
			case receipt == nil:
				named.checkLostRun(done)
			default:
				named.checkReceipt(done)
			}
		})
	})
}

// replaceClaim stores claim and calls done. If the row has changed since it was read, it starts another attempt instead.
func (named *namedWrite) replaceClaim(claim *purgepb.Claim, done func()) {
	options := named.write.Purge
	mayAddRun := options.ClaimsOnly || options.Seal && slices.Contains(claim.RunIds, options.RunId)
	named.options.Names.ReplaceClaim(named.name, claim, named.claimVersion, func(version uint64, failure *pb.Error) {
		switch {
		case failure.GetCode() == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED:
			named.runAttempt()
		case failure != nil && mayAddRun: // A later attempt's refusal must not hide this one.
			named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "%s", convertDirectoryFailure(failure).Message))
		case !named.respondIfFailed(convertDirectoryFailure(failure)):
			named.claim, named.claimVersion = claim, version
			done()
		}
	})
}

func convertDirectoryFailure(failure *pb.Error) *pb.Error {
	if failure == nil {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "a named purge needs the directory: %s", failure.Message)
}

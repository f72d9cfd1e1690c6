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
// The claim is read first: it is written before the receipt and expires with it, so one of the two is found.
func (named *namedWrite) readName(done func()) {
	named.readClaim(func() { named.readReceipt(done) })
}

func (named *namedWrite) readClaim(done func()) {
	named.options.Names.ReadClaim(named.name, func(claim *purgepb.Claim, version uint64, failure *pb.Error) {
		if !named.respondIfFailed(convertDirectoryFailure(failure)) {
			named.nameState = nameState{claim: claim, claimVersion: version}
			done()
		}
	})
}

func (named *namedWrite) readReceipt(done func()) {
	named.options.Names.FindNamedReceipt(named.name, func(receipt *shardpb.Receipt, failure *pb.Error) {
		switch named.receipt = receipt; {
		case named.respondIfFailed(convertDirectoryFailure(failure)):
		case receipt == nil:
			named.checkLostRun(done)
		default:
			named.checkReceipt(done)
		}
	})
}

// readNameUnlessClaimed is readName, except that the second request of a run sends its range deletes as soon as it finds its claim.
// The home shard answers a duplicate itself. The receipt is needed only if that shard has forgotten the result or is unavailable.
func (named *namedWrite) readNameUnlessClaimed(done func()) {
	named.readClaim(func() {
		options := named.write.Purge
		isSecondRequest := options.KeepsClaim && !options.ClaimsOnly && !options.ReleasesClaim && !options.Seal
		if !isSecondRequest || len(named.write.Mutations) > 0 || len(named.getRecoveries()) > 0 || named.mayBeLost() ||
			!named.ownsClaim() || !named.matchesClaim() || named.claim.CutoffArgument != options.CutoffArgument {
			named.readReceipt(done)
			return
		}
		named.options.SendPurge(named.makeWrite(named.claim), func(answer *pb.Response) {
			switch answer.Error.GetCode() {
			case pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE:
				named.readName(done)
			default:
				named.handleAnswer(answer)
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

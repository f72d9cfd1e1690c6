package named

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store"
)

// maxNamedAttemptCount bounds the aborts and lost races of one named request.
const maxNamedAttemptCount = 10

// namedWrite serves one request that has a purge name.
//
// The name's claim holds the first run's cutoff, and the only request ID under which the write can still commit.
// A request sends the write under its own ID alone, so the home shard records its one outcome. To take over a
// claim, it first cancels the claim's ID there, which instead returns the result if that write has committed.
//
// The ID, the cutoff and the limits are checked before the claim is stored. A process may therefore end at any step:
// it leaves either nothing, or a claim that any rerun completes.
//
// A run is a request with claims_only, one with keeps_claim, and after a refusal one with releases_claim.
// A purge with a seal has no cutoff to keep, so one request takes all three steps.
type namedWrite struct {
	options *Options
	write   *pb.WriteRequest
	name    string
	// proposed is the claim that this request stores if the name is free.
	proposed *purgepb.Claim
	// cutoffFailure says why proposed has no cutoff.
	cutoffFailure *pb.Error
	respond       store.Responder
	attemptCount  int
	// expiredID is an expired or committed ID whose receipt, if it had one, was published before the last read of the name.
	expiredID *pb.RequestId
	// lostID is likewise the ID of a run of the name that a shard remembers.
	lostID *pb.RequestId
	nameState
}

func (service *Service) newNamedWrite(write *pb.WriteRequest, respond store.Responder) *namedWrite {
	named := &namedWrite{options: &service.options, write: write, name: write.Purge.Name, respond: respond}
	named.proposed = &purgepb.Claim{
		Fingerprint: purgepb.ComputeFingerprint(write), Cutoff: write.Cutoff, CutoffArgument: write.Purge.CutoffArgument,
		Id: named.deriveID(write.Id), RunId: write.Purge.RunId, RunIds: []uint64{write.Purge.RunId},
	}
	if !write.Purge.Seal && !write.IsKeyPurge() {
		named.proposed.CutoffRunId = write.Purge.RunId
	}
	if write.Cutoff == 0 && !write.IsKeyPurge() {
		named.cutoffFailure = pb.NewError(pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT,
			"the default cutoff was not fixed in time, and no earlier run has claimed the name %q; nothing was removed", named.name)
	}
	return named
}

func (named *namedWrite) deriveID(id *pb.RequestId) *pb.RequestId {
	derived := named.options.RequestIDs.DeriveID(id)
	derived.Sequence = computeNameSequence(named.name)
	return derived
}

// respondIfFailed responds with failure unless that is nil, and reports whether it did.
func (named *namedWrite) respondIfFailed(failure *pb.Error) bool {
	if failure != nil {
		named.respond(&pb.Response{Error: failure})
	}
	return failure != nil
}

func (named *namedWrite) makeWrite(claim *purgepb.Claim) *pb.WriteRequest {
	return shardpb.CopyWrite(named.write, claim.Id, 0, claim.Cutoff)
}

func (named *namedWrite) ownsClaim() bool {
	return requestid.IsSame(named.claim.GetId(), named.proposed.Id)
}

// matchesClaim reports whether the name has a claim for the operations of the request.
func (named *namedWrite) matchesClaim() bool {
	return bytes.Equal(named.claim.GetFingerprint(), named.proposed.Fingerprint)
}

// hasOtherCutoff reports whether the claim's run and the request have specified different cutoffs in different ways.
// An empty argument stands for an explicit cutoff, except with a seal, and in a claim whose cutoff no known run has supplied.
func (named *namedWrite) hasOtherCutoff() bool {
	claim, proposed := named.claim, named.proposed
	isClaimKnown := claim.GetCutoffArgument() != "" || claim.GetCutoffRunId() != 0
	isProposedKnown := proposed.CutoffArgument != "" || proposed.Cutoff != 0 && !named.write.Purge.Seal
	return isClaimKnown && isProposedKnown && claim.CutoffArgument != proposed.CutoffArgument && claim.Cutoff != proposed.Cutoff
}

// hasOtherMutations reports whether the receipt shows other point deletes or puts than the request has. Older receipts show neither.
func (named *namedWrite) hasOtherMutations() bool {
	receipt := named.receipt
	return len(receipt.Keys) > 0 && !slices.EqualFunc(receipt.Keys, named.write.ListDeletedKeys(), bytes.Equal) ||
		receipt.HasPuts && !named.write.HasPuts()
}

func (named *namedWrite) runAttempt() {
	if named.attemptCount++; named.attemptCount > maxNamedAttemptCount {
		named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"the purge named %q was aborted or contended %d times", named.name, maxNamedAttemptCount))
		return
	}
	named.readNameUnlessClaimed(func() {
		if named.write.Purge.ReleasesClaim {
			named.releaseClaim()
			return
		}
		if requestid.IsSame(named.receipt.GetId(), named.proposed.Id) {
			named.answerFromName()
			return
		}
		// This follows the read of the claim: a delayed duplicate sees either the result or an outdated claim version.
		named.options.Coordinator.FindResult(named.makeWrite(named.proposed), func(result *pb.Response, failure *pb.Error) {
			switch {
			case named.respondIfFailed(failure):
			case result.GetWrite() != nil:
				named.respondWithCommit(result.Write, named.proposed.Id)
			case result != nil && result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED:
				named.handleResult(result)
			case named.answerFromName():
			case named.write.Id == nil && requestid.RequiresLaterID(result.GetError(), named.proposed.Id):
				named.proposed.Id = named.deriveID(nil)
				named.proposed.Id.Timestamp = result.Error.Timestamp
				named.runAttempt()
			case named.respondIfFailed(result.GetError()):
			case named.claim == nil:
				named.claimFreeName()
			case named.ownsClaim():
				named.sendWrite()
			case named.isClaimGivenUp():
				named.inheritClaim()
			default:
				named.takeOverClaim()
			}
		})
	})
}

// answerFromName responds if the name belongs to another write, or has a receipt that no recovery has given up. It reports whether it did.
func (named *namedWrite) answerFromName() bool {
	claim, receipt, proposed := named.claim, named.receipt, named.proposed
	hasOtherFingerprint := claim != nil && !named.matchesClaim()
	isSameSpan := func(left, right *pb.Span) bool { return left.GetKeySpan().Equal(right.GetKeySpan()) }
	switch {
	case hasOtherFingerprint && claim.MayHashValues():
		named.respondIfFailed(pb.NewInvalidError("the purge name %q already belongs to a write with other spans or operations, or to one of "+
			"release 0.1.0, which cannot be rerun; unless 'tidemark purge status' shows this write, choose another name", named.name))
	case hasOtherFingerprint,
		receipt != nil && receipt.Seal != named.write.Purge.Seal,
		receipt != nil && claim == nil && named.hasOtherMutations(),
		receipt != nil && !slices.EqualFunc(receipt.Spans, shardpb.MergeSpans(named.write.RangeDeletes), isSameSpan):
		named.respondIfFailed(pb.NewInvalidError(
			"the purge name %q already belongs to a write with other spans or operations; choose another name", named.name))
	case named.hasOtherCutoff():
		named.respondIfFailed(pb.NewInvalidError(
			"the purge name %q already belongs to a run with the cutoff %q, but this one has %q; choose another name",
			named.name, claim.DescribeCutoff(), proposed.DescribeCutoff()))
	case named.isGivenUp:
		return named.respondIfFailed(named.checkRepetition())
	case receipt == nil && claim != nil && named.options.Backups.MayHaveLostNames(): // The claim may precede the restore.
		return named.respondIfFailed(named.checkUnknownName())
	case receipt != nil && named.respondIfFailed(named.checkRestoredPuts()):
	case receipt != nil:
		commit, cutoff := hlc.Timestamp(receipt.CommitTimestamp), hlc.Timestamp(receipt.Cutoff)
		result := shardpb.NewWriteResponse(shardpb.ConvertRequestID(receipt.Id), commit, cutoff)
		result.AlreadyRun = !requestid.IsSame(receipt.Id, proposed.Id)
		named.respondWithCommit(result, receipt.Id)
	default:
		return false
	}
	return true
}

// respondWithCommit responds with the result of the earlier attempt or run id, unless that stored other values.
func (named *namedWrite) respondWithCommit(result *pb.WriteResponse, id *pb.RequestId) {
	coordinator := named.options.Coordinator
	if !result.AlreadyRun {
		coordinator.VerifyRetry(shardpb.CopyWrite(named.write, id, 0, result.Cutoff), result, named.respond)
		return
	}
	committed := &coordinatorpb.CommittedWrite{Id: id, CommitTimestamp: result.CommitTimestamp, HasVersionIds: named.hasVersionIDs(id)}
	coordinator.FindOtherValue(named.write.Mutations, committed, named.options.Names.FindKeyCutoff, func(isFound bool, failure *pb.Error) {
		if isFound {
			failure = pb.NewInvalidError(
				"the purge name %q already belongs to a write with other spans or operations: a value differs. That write has committed "+
					"as purge %s; choose another name only for a different write", named.name, result.PurgeId)
		}
		if !named.respondIfFailed(failure) {
			named.respond(&pb.Response{Write: result})
		}
	})
}

// checkClaimedCutoff refuses to complete an interrupted run if that removes more than the request asks for.
func (named *namedWrite) checkClaimedCutoff() *pb.Error {
	if named.write.Purge.Seal { // It needs a cutoff of its own instead.
		return named.cutoffFailure
	}
	requested, claimed, argument := named.write.Cutoff, named.claim.Cutoff, named.proposed.CutoffArgument
	if requested == 0 || requested >= claimed || argument != "" && argument == named.claim.CutoffArgument {
		return nil
	}
	return pb.NewInvalidError("the purge name %q belongs to an interrupted run with cutoff %d, above this one's %d; choose another name",
		named.name, claimed, requested)
}

// getRerunCutoff returns the cutoff that completes an interrupted run. It is never above an explicit one,
// because the first run may have computed its own from a clock that was ahead.
func (named *namedWrite) getRerunCutoff() uint64 {
	if named.write.Purge.Seal {
		return named.proposed.Cutoff
	}
	if named.write.Cutoff == 0 || named.proposed.CutoffArgument == pb.DefaultCutoffArgument {
		return named.claim.Cutoff
	}
	return min(named.write.Cutoff, named.claim.Cutoff)
}

func (named *namedWrite) claimFreeName() {
	if !named.respondIfFailed(named.checkFirstRun()) {
		named.fixKeyCutoff(func() { named.claimAndSend(named.proposed) })
	}
}

// checkFirstRun returns why the request cannot claim its name, which is free.
func (named *namedWrite) checkFirstRun() *pb.Error {
	if _, isID := shardpb.ParsePurgeID(named.name); isID {
		return pb.NewInvalidError("the purge name %q has the form of a purge ID, so a lookup would find another purge; add a prefix", named.name)
	}
	if _, isID := pb.ParsePolicyID(named.name); isID {
		return pb.NewInvalidError("the purge name %q has the form of a policy ID, so an undo would take it for that policy; add a prefix", named.name)
	}
	// A released name keeps its row, so a run continues if the refusal of a concurrent one has freed the name.
	if options := named.write.Purge; options.KeepsClaim && !options.ClaimsOnly && named.claimVersion == 0 {
		return pb.NewInvalidError("purge.keeps_claim is set, but no run has claimed the name %q; send purge.claims_only first", named.name)
	}
	return cmp.Or(named.checkUnknownName(), named.cutoffFailure)
}

func (named *namedWrite) takeOverClaim() {
	coordinator, claim := named.options.Coordinator, named.claim
	respondIfUnknown := func(failure *pb.Error) bool {
		return failure != nil && named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"an earlier run of the purge named %q may have been applied: %s", named.name, failure.Message))
	}
	coordinator.CancelWrite(named.makeWrite(claim), func(result *pb.Response, failure *pb.Error) {
		switch code := result.GetError().GetCode(); {
		case respondIfUnknown(failure):
		case result.GetWrite() != nil:
			named.answerFromClaim(result.Write, named.runAttempt, named.inheritClaim)
		case code == pb.ErrorCode_ERROR_CODE_ABORTED, isRecordedRefusal(code), requestid.IsSame(claim.Id, named.expiredID):
			named.inheritClaim()
		default: // The home shard has evicted the result, so only a receipt can tell.
			coordinator.WaitForReceipts(func(failure *pb.Error) {
				if !respondIfUnknown(failure) {
					named.expiredID = claim.Id
					named.runAttempt()
				}
			})
		}
	})
}

// inheritClaim completes the claim's run, whose ID cannot commit any more or was given up.
func (named *namedWrite) inheritClaim() {
	claim, proposed := named.claim, named.proposed
	inherited := &purgepb.Claim{
		Fingerprint: proposed.Fingerprint, Cutoff: named.getRerunCutoff(), CutoffArgument: claim.CutoffArgument,
		Id: proposed.Id, RunId: proposed.RunId, RunIds: addRun(claim, proposed.RunId), CutoffRunId: claim.CutoffRunId,
	}
	if named.storesKeyCutoff() {
		inherited.KeyCutoff = named.getKeyCutoff()
	}
	if !named.respondIfFailed(named.checkClaimedCutoff()) {
		named.checkNewerRows(named.refuseRerun, func() { named.claimAndSend(inherited) })
	}
}

func (named *namedWrite) claimAndSend(claim *purgepb.Claim) {
	named.options.ValidatePurge(named.write, claim.Cutoff, func(failure *pb.Error) {
		switch {
		case named.write.Purge.Seal && isUnrecordedRefusal(failure.GetCode()):
			named.refuseSealedPurge(failure)
		case !named.respondIfFailed(failure):
			named.replaceClaim(claim, named.sendWrite)
		}
	})
}

// sendWrite continues a request that owns the claim.
func (named *namedWrite) sendWrite() {
	if named.write.Purge.ClaimsOnly {
		named.respond(&pb.Response{Write: &pb.WriteResponse{Cutoff: named.claim.Cutoff}})
		return
	}
	write := named.makeWrite(named.claim)
	if named.storesKeyCutoff() && !named.isFirstRun() {
		write.Plan = &pb.CommitPlan{KeyCutoff: named.getKeyCutoff()}
	}
	named.checkNewerRows(named.refuseRerun, func() { named.options.SendPurge(write, named.handleAnswer) })
}

// handleAnswer continues after the write was sent.
func (named *namedWrite) handleAnswer(answer *pb.Response) {
	switch code := answer.Error.GetCode(); {
	case code == pb.ErrorCode_ERROR_CODE_OVERLOADED:
		named.respondWithClaimKept(answer.Error, "a retry can complete the run")
	case named.write.Purge.Seal && isUnrecordedRefusal(code):
		named.refuseSealedPurge(answer.Error)
	default:
		named.handleResult(answer)
	}
}

// isUnrecordedRefusal excludes OVERLOADED: the client retries that, and a later attempt may end with an unknown outcome.
func isUnrecordedRefusal(code pb.ErrorCode) bool {
	return slices.Contains([]pb.ErrorCode{
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		pb.ErrorCode_ERROR_CODE_DISK_FULL, pb.ErrorCode_ERROR_CODE_STALE_FENCE,
	}, code)
}

// isRecordedRefusal reports whether code is a result of a request ID that a new ID would get too.
func isRecordedRefusal(code pb.ErrorCode) bool {
	return code == pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED || code == pb.ErrorCode_ERROR_CODE_SEALED
}

// handleResult continues after an answer to the request's own ID.
func (named *namedWrite) handleResult(result *pb.Response) {
	if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED && named.write.Id == nil {
		named.proposed.Id = named.deriveID(nil)
		named.runAttempt()
		return
	}
	named.respond(result)
}

// previewRun responds if a run would write nothing, and otherwise calls done with its cutoff.
func (named *namedWrite) previewRun(done func(*pb.CheckPurgeResponse)) {
	named.readName(func() {
		switch {
		case named.answerFromName():
		case named.claim != nil:
			named.options.Coordinator.FindResult(named.makeWrite(named.claim), func(result *pb.Response, failure *pb.Error) {
				previewRerun := func() {
					if !named.respondIfFailed(cmp.Or(failure, named.checkClaimedCutoff())) {
						named.checkNewerRows(named.refusePreview, func() {
							done(&pb.CheckPurgeResponse{Cutoff: named.getRerunCutoff(), IsInterrupted: true})
						})
					}
				}
				if result.GetWrite() == nil || named.isClaimGivenUp() {
					previewRerun()
				} else {
					named.answerFromClaim(result.Write, func() { named.previewRun(done) }, previewRerun)
				}
			})
		case !named.respondIfFailed(named.checkFirstRun()):
			done(&pb.CheckPurgeResponse{Cutoff: named.proposed.Cutoff})
		}
	})
}

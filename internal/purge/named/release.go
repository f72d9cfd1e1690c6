package named

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/requestid"
)

// A claim lists the runs that depend on it. A refused run removes itself, and the last one frees the name.

const (
	// unlistedRunID stands for the runs that a claim does not list. They never release it.
	unlistedRunID = 0
	// maxListedRunCount bounds a claim whose runs keep being interrupted.
	maxListedRunCount = 1024
)

// listRuns returns the runs that depend on claim, in a slice of its own.
func listRuns(claim *purgepb.Claim) []uint64 {
	if len(claim.RunIds) == 0 { // An earlier format has stored it, so its run was interrupted by the upgrade at the latest.
		return []uint64{unlistedRunID}
	}
	return slices.Clone(claim.RunIds)
}

// getCutoffRun returns the run that may have supplied the cutoff of claim, which may be nil. An earlier format names only its last run.
func getCutoffRun(claim *purgepb.Claim) uint64 {
	if len(claim.GetRunIds()) == 0 {
		return claim.GetRunId()
	}
	return claim.CutoffRunId
}

// addRun returns listRuns with runID.
func addRun(claim *purgepb.Claim, runID uint64) []uint64 {
	runIDs := listRuns(claim)
	if slices.Contains(runIDs, runID) {
		return runIDs
	}
	if len(runIDs) == maxListedRunCount {
		runIDs = slices.Replace(runIDs, 0, 2, unlistedRunID)
	}
	return append(runIDs, runID)
}

// removeRun removes the request's run from the claim that readName has found, and calls done. A refusal by a seal or the
// precondition frees the name of all runs. If the run's write has committed, it calls onCommitted instead.
func (named *namedWrite) removeRun(done func(*pb.Error), onCommitted func()) {
	claim, runID := named.claim, named.proposed.RunId
	if !slices.Contains(claim.GetRunIds(), runID) || !named.matchesClaim() {
		done(nil)
		return
	}
	if named.receipt != nil && requestid.IsSame(named.receipt.Id, claim.Id) { // The claim expires with the receipt, so it must not change.
		onCommitted()
		return
	}
	remaining := proto.CloneOf(claim)
	remaining.RunIds = slices.DeleteFunc(remaining.RunIds, func(listed uint64) bool { return listed == runID })
	if len(remaining.RunIds) == 0 {
		remaining = &purgepb.Claim{}
	}
	onStored := func() { done(nil) }
	if claim.RunId != runID { // The run that took over has cancelled this one's ID.
		named.replaceClaim(remaining, onStored)
		return
	}
	// A leader does not record most refusals, so another attempt with the same ID could still commit.
	named.options.Coordinator.CancelWrite(named.makeWrite(claim), func(result *pb.Response, failure *pb.Error) {
		switch code := result.GetError().GetCode(); {
		case failure != nil:
			done(failure)
		case result.Write != nil:
			onCommitted()
		case isRecordedRefusal(code):
			named.replaceClaim(&purgepb.Claim{}, onStored)
		case code == pb.ErrorCode_ERROR_CODE_ABORTED, code == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
			named.replaceClaim(remaining, onStored)
		default:
			done(result.Error)
		}
	})
}

// releaseClaim serves releases_claim. It succeeds only once no run can use this one's cutoff, because its caller then reports
// a refusal, which has changed nothing.
func (named *namedWrite) releaseClaim() {
	respondUnlessCutoffIsKept := func(code pb.ErrorCode, reason string) {
		if getCutoffRun(named.claim) == named.proposed.RunId && named.matchesClaim() {
			named.respondIfFailed(pb.NewError(code, "the name %q keeps this run's cutoff: %s", named.name, reason))
		} else {
			named.respond(&pb.Response{Write: &pb.WriteResponse{}})
		}
	}
	onCommitted := func() {
		respondUnlessCutoffIsKept(pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, "a run has committed with it")
	}
	named.removeRun(func(failure *pb.Error) {
		switch {
		case named.respondIfFailed(failure):
		case named.receipt != nil:
			onCommitted()
		default:
			respondUnlessCutoffIsKept(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "another run has adopted it, and has not finished")
		}
	}, onCommitted)
}

// refuseSealedPurge responds with refusal once the request's run no longer holds the name.
func (named *namedWrite) refuseSealedPurge(refusal *pb.Error) {
	named.removeRun(func(failure *pb.Error) {
		if failure != nil {
			named.respondWithClaimKept(refusal, failure.Message)
		} else {
			named.respondIfFailed(refusal)
		}
	}, named.runAttempt)
}

// respondWithClaimKept reports refusal as UNAVAILABLE, because a refused request has changed nothing.
func (named *namedWrite) respondWithClaimKept(refusal *pb.Error, reason string) {
	named.respondIfFailed(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"%s; the name %q keeps this run's cutoff: %s", refusal.Message, named.name, reason))
}

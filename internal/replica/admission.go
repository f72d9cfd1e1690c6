package replica

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A leader does not log a write that its log already holds. The second entry would change no row, but could
// put values back on disk after their purge was reported erased.

type deferredProposal struct {
	proposal
	command   *shardpb.Command
	guard     Guard
	byteCount int
}

// mustDeferWrite reports whether an unapplied entry may hold the write id, or move it to another shard.
func (proposer *proposer) mustDeferWrite(id tombstone.RequestID) bool {
	return !proposer.replica.leadership.isReady || len(proposer.replica.descriptorChangeIndexes) > 0 || proposer.unapplied.containsID(id)
}

// deferProposal submits a write or command again after the next apply.
func (proposer *proposer) deferProposal(deferred deferredProposal) {
	deferred.byteCount = deferred.write.SizeVT() + deferred.command.SizeVT()
	proposer.replica.host.proposalBytes += deferred.byteCount
	proposer.deferred = append(proposer.deferred, deferred)
}

// resumeProposals submits the deferred proposals that need not wait any longer.
func (proposer *proposer) resumeProposals() {
	replica := proposer.replica
	leadership := replica.leadership
	if !leadership.isReady {
		return
	}
	if proposer.releaseQueuedWrites(); replica.leadership != leadership {
		return
	}
	waiting := proposer.deferred
	proposer.deferred = nil
	for _, deferred := range waiting {
		if replica.leadership == leadership && deferred.write != nil &&
			proposer.mustDeferWrite(shardpb.ConvertRequestID(deferred.write.Id)) {
			proposer.deferred = append(proposer.deferred, deferred)
			continue
		}
		replica.host.proposalBytes -= deferred.byteCount
		if deferred.write != nil {
			replica.WriteGuarded(deferred.write, deferred.guard, deferred.respond)
		} else {
			replica.Propose(deferred.command, deferred.done)
		}
	}
}

// answerRetry answers a write that is pending, finished or expired, and reports whether it did.
func (proposer *proposer) answerRetry(id tombstone.RequestID, request *pb.WriteRequest, respond Responder) bool {
	replica := proposer.replica
	getFingerprint := func() shard.Fingerprint { return shard.ComputeFingerprint(request) }
	result, isFound := replica.machine.FindResult(replica.state, id, getFingerprint)
	answered := request
	// Format version 1 stored the results of authenticated callers under the client IDs that they sent.
	if id.ClientID = request.Id.GetUnboundClientId(); !isFound && id.ClientID != 0 {
		result, isFound = replica.machine.FindResult(replica.state, id, getFingerprint)
		code := result.Error.GetCode()
		isSequenceAnswered := code == pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED && !replica.machine.IsRequestExpired(id)
		if !isFound || code == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT || isSequenceAnswered {
			return false // That client may be another user's.
		}
		answered = proto.CloneOf(request)
		answered.Id.ClientId = id.ClientID
	}
	switch {
	case result.IsPending:
		replica.host.Listener.OnPendingWrite(replica, answered, respond)
	case result.LacksValueHash && !replica.shardID.IsSystem():
		replica.host.Listener.OnUnverifiedRetry(answered, result.Write, respond)
	case isFound:
		respond(&pb.Response{Write: result.Write, Error: result.Error})
	}
	return isFound
}

func (replica *Replica) checkLeader() *pb.Error {
	if replica.leadership == nil {
		replica.QueryLeader()
		return replica.newNotLeaderError()
	}
	if !replica.rejoin.IsCurrent() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is not verified")
	}
	if replica.needsMinVersion() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has yet to log cluster version %d", replica.host.MinClusterVersion)
	}
	// One timestamp from a clock that is hours ahead would end the history and expire every request.
	if !replica.host.Clock.HasReference() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has not yet compared its clock with its peers'")
	}
	return nil
}

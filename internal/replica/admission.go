package replica

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// A leader does not log a write that its log already holds. The second entry would change no row, but could
// put values back on disk after their purge was reported erased.

// maxCrossShardCount bounds a shard's unfinished cross-shard writes: every read searches them.
// Prepares have twice that limit, so that writes which a home shard has accepted can finish.
const maxCrossShardCount = 1024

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

// checkWrite reports why a leader cannot accept a client's write now.
func (proposer *proposer) checkWrite(request *pb.WriteRequest, isCrossShard bool) *pb.Error {
	replica := proposer.replica
	if failure := replica.checkWriteDuringMerge(isCrossShard); failure != nil {
		return failure
	}
	if isCrossShard && !replica.state.Descriptor.GetKeySpan().ContainsKey(request.GetHomeKey()) {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "does not hold the write's home key")
	}
	// Repairs and purges need the system shards on an overloaded or full node too, for as long as its log has space.
	if replica.shardID.IsSystem() {
		return replica.leadership.checkLogBudget(request.SizeVT())
	}
	if host := replica.host; host.proposalBytes > host.MaxProposalBytes || host.isApplyPaused {
		return host.refuseOverload()
	}
	if failure := replica.state.CheckSealConflict(request); failure != nil {
		return failure
	}
	if isCrossShard {
		if failure := proposer.checkCrossShardCount(len(replica.state.Pending), maxCrossShardCount); failure != nil {
			return failure
		}
	}
	if failure := proposer.checkDiskSpace(request); failure != nil || !replica.host.isLogLimited() {
		return failure
	}
	return replica.leadership.checkLogBudget(request.SizeVT())
}

func (host *Host) refuseOverload() *pb.Error {
	host.stats.RefusedRequests++
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is overloaded: %d bytes of writes wait to be applied", host.Node, host.proposalBytes)
}

// checkPrepare reports why a leader cannot accept its part of a cross-shard write now.
func (proposer *proposer) checkPrepare(prepare *shardpb.Prepare) *pb.Error {
	replica := proposer.replica
	// The write may have finished, and its values may have been reported erased.
	if threshold := max(replica.state.GCThreshold, proposer.gcThreshold); hlc.Timestamp(prepare.PendingTimestamp) < threshold {
		failure := pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the cross-shard write began at %d, below the GC threshold %d of shard %d",
			prepare.PendingTimestamp, threshold, replica.shardID)
		failure.Timestamp = uint64(threshold)
		return failure
	}
	// Prepares have twice the budget of other writes, which could otherwise starve them.
	if host := replica.host; host.proposalBytes > 2*host.MaxProposalBytes {
		return host.refuseOverload()
	}
	if failure := proposer.checkCrossShardCount(len(replica.state.Prepared), 2*maxCrossShardCount); failure != nil {
		return failure
	}
	if failure := replica.checkMemoryLimits(prepare.Part, true); failure != nil {
		return failure
	}
	return proposer.checkDiskSpace(prepare.Part)
}

func (proposer *proposer) checkCrossShardCount(appliedCount, limit int) *pb.Error {
	if appliedCount+proposer.crossShardCount < limit {
		return nil
	}
	proposer.replica.host.stats.RefusedRequests++
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "shard %d is overloaded: it has %d unfinished cross-shard writes",
		proposer.replica.shardID, limit)
}

func (replica *Replica) checkLeader() *pb.Error {
	if replica.leadership == nil {
		replica.QueryLeader()
		return replica.newNotLeaderError()
	}
	if !replica.rejoin.IsCurrent() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is not verified")
	}
	// One timestamp from a clock that is hours ahead would end the history and expire every request.
	if !replica.host.Clock.HasReference() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has not yet compared its clock with its peers'")
	}
	return nil
}

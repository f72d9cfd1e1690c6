package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/version"
)

// maxCrossShardCount bounds a shard's unfinished cross-shard writes: every read searches them.
const maxCrossShardCount = 1024

// candidate is what a leader is asked to log: a client's write or an internal command.
type candidate struct {
	write   *pb.WriteRequest
	command *shardpb.Command
	// load is that of command, if its rows are to be checked.
	load *shardpb.Load
	// isCrossShard describes write. isProvisional omits the final refusals, because the log may hold an earlier attempt.
	isCrossShard, isProvisional bool
}

// leaderView is the state by which a leader refuses a candidate.
type leaderView struct {
	node  identity.NodeID
	state *shard.State
	// isSettled is set if no unapplied entry of another leader exists, and none changes the descriptor.
	isSettled, isApplyPaused        bool
	proposalBytes, maxProposalBytes int
	// These describe the unapplied commands.
	crossShardCount int
	gcThreshold     hlc.Timestamp
}

// resourceChecker has the refusals that belong to other mechanisms.
type resourceChecker interface {
	checkMerge(candidate) *pb.Error
	checkRequestID(candidate) *pb.Error
	checkDiskSpace(*pb.WriteRequest) *pb.Error
	// chargeMemory charges a write unless it refuses it.
	chargeMemory(write *pb.WriteRequest, isCrossShard bool) *pb.Error
}

// findRefusal returns the first reason why a leader cannot log next now, or nil.
func findRefusal(view *leaderView, resources resourceChecker, next candidate) (failure *pb.Error) {
	state, prepare, load := view.state, next.command.GetPrepare(), next.load
	shardID, span := state.Descriptor.GetShardID(), state.Descriptor.GetKeySpan()
	// rows is nil if neither overload nor a full disk refuses next. Repairs and purges need the system shards even then.
	rows, limitFactor, unfinishedCount := next.write, 1, len(state.Pending)
	switch {
	case prepare != nil: // With twice the limits, the writes that a home shard has accepted can finish.
		rows, limitFactor, unfinishedCount = prepare.Part, 2, len(state.Prepared)
	case shardID.IsSystem():
		rows = nil
	case load != nil:
		rows = probePut
	}

	failure = resources.checkMerge(next)
	if failure == nil && prepare != nil {
		failure = resources.checkRequestID(next)
	}
	gcThreshold, readThreshold := max(state.GCThreshold, view.gcThreshold), max(state.GetReadThreshold(), view.gcThreshold)
	switch {
	case failure != nil:
	case next.isCrossShard && !span.ContainsKey(next.write.GetHomeKey()):
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d on node %d does not hold the write's home key", shardID, view.node)
	case load != nil && !view.isSettled:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT,
			"shard %d has unapplied entries that may split it or raise its GC threshold", shardID)
	case load != nil && (!span.ContainsKey(load.Rows[0].Key) || !span.ContainsKey(load.Rows[len(load.Rows)-1].Key)):
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d on node %d does not hold all keys of the load", shardID, view.node)
	// A deletion above the filter timestamp may cover the load's values, and may have been reported erased.
	case load != nil && hlc.Timestamp(load.FilterTimestamp) < readThreshold:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD,
			"the rows were filtered at %d, below the GC threshold %d of shard %d", load.FilterTimestamp, readThreshold, shardID)
	// The write may have finished, and its values may have been reported erased.
	case prepare != nil && hlc.Timestamp(prepare.PendingTimestamp) < gcThreshold:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_ABORTED, "the cross-shard write began at %d, below the GC threshold %d of shard %d",
			prepare.PendingTimestamp, gcThreshold, shardID)
		failure.Timestamp = uint64(gcThreshold)
	case prepare.GetPart().GetPlan().GetCounterGroup() != 0 && !version.CounterGroups.IsEnabled(state.ClusterVersion):
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d has yet to log cluster version %d", shardID, version.CounterGroups)
	case rows == nil:
	case view.proposalBytes > limitFactor*view.maxProposalBytes || view.isApplyPaused && prepare == nil:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"node %d is overloaded: %d bytes of writes wait to be applied", view.node, view.proposalBytes)
	case next.write != nil:
		failure = state.CheckSealConflict(rows)
	}
	if failure == nil && rows != nil && (next.isCrossShard || prepare != nil) {
		failure = checkCrossShardCount(shardID, unfinishedCount+view.crossShardCount, limitFactor*maxCrossShardCount)
	}
	if failure == nil && rows != nil {
		failure = resources.checkDiskSpace(rows)
	}
	if failure == nil && next.write != nil && !next.isProvisional {
		failure = resources.checkRequestID(next)
	}
	switch {
	case failure != nil:
	case prepare != nil:
		failure = resources.chargeMemory(prepare.Part, true)
	case next.write != nil && !next.isProvisional:
		failure = resources.chargeMemory(next.write, next.isCrossShard)
	}
	return failure
}

func checkCrossShardCount(shardID identity.ShardID, count, limit int) *pb.Error {
	if count < limit {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "shard %d is overloaded: it has %d unfinished cross-shard writes", shardID, limit)
}

// checkCandidate is findRefusal for the leader's present state.
func (proposer *proposer) checkCandidate(next candidate) *pb.Error {
	replica, host := proposer.replica, proposer.replica.host
	failure := findRefusal(&leaderView{
		node: host.Node, state: replica.state, isSettled: replica.leadership.isReady && len(replica.descriptorChangeIndexes) == 0,
		isApplyPaused: host.isApplyPaused, proposalBytes: host.proposalBytes, maxProposalBytes: host.MaxProposalBytes,
		crossShardCount: proposer.crossShardCount, gcThreshold: proposer.gcThreshold,
	}, proposer, next)
	switch code := failure.GetCode(); {
	case code == pb.ErrorCode_ERROR_CODE_WRONG_SHARD && failure.Routes == nil:
		failure.Routes = []*pb.Route{replica.GetRoute()}
	case code == pb.ErrorCode_ERROR_CODE_OVERLOADED && next.write != probePut:
		host.stats.RefusedRequests++
	}
	return failure
}

func (proposer *proposer) checkMerge(next candidate) *pb.Error {
	if next.write != nil {
		return proposer.replica.checkWriteDuringMerge(next.isCrossShard)
	}
	return proposer.replica.checkCommandDuringMerge(next.command)
}

func (proposer *proposer) checkRequestID(next candidate) *pb.Error {
	if next.write != nil {
		return proposer.replica.checkRequestTimestamp(hlc.Timestamp(next.write.Id.GetTimestamp()))
	}
	return proposer.replica.checkPreparedID(next.command.GetPrepare())
}

func (proposer *proposer) chargeMemory(write *pb.WriteRequest, isCrossShard bool) *pb.Error {
	return proposer.replica.checkMemoryLimits(write, isCrossShard)
}

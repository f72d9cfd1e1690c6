package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// maxCrossShardCount bounds a shard's unfinished cross-shard writes: every read searches them.
// Prepares have twice that limit, so that writes which a home shard has accepted can finish.
const maxCrossShardCount = 1024

// checkWrite reports why the replica cannot accept a client's write now.
func (replica *Replica) checkWrite(request *pb.WriteRequest, isCrossShard bool) *pb.Error {
	if failure := replica.checkLeader(); failure != nil {
		return failure
	}
	if failure := replica.checkTimestamp("cutoff", hlc.Timestamp(request.Cutoff)); failure != nil {
		return failure
	}
	// The directory must stay writable to repair an overloaded or full node.
	if replica.shardID == identity.DirectoryShardID {
		return nil
	}
	if host := replica.host; host.proposalBytes > host.MaxProposalBytes || host.isApplyPaused {
		host.stats.RefusedRequests++
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "node %d is overloaded: %d bytes of writes wait to be applied", host.Node, host.proposalBytes)
	}
	if isCrossShard && replica.state.FindPending(shardpb.ConvertRequestID(request.Id)) == nil {
		if failure := replica.checkCrossShardCount(len(replica.state.Pending), maxCrossShardCount); failure != nil {
			return failure
		}
	}
	return replica.checkDiskSpace(request)
}

// checkPrepare reports why a leader cannot accept its part of a cross-shard write now.
func (replica *Replica) checkPrepare(prepare *shardpb.Prepare) *pb.Error {
	if failure := replica.checkCrossShardCount(len(replica.state.Prepared), 2*maxCrossShardCount); failure != nil {
		return failure
	}
	return replica.checkDiskSpace(prepare.Part)
}

func (replica *Replica) checkCrossShardCount(appliedCount, limit int) *pb.Error {
	if appliedCount+replica.leadership.crossShardCount < limit {
		return nil
	}
	replica.host.stats.RefusedRequests++
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "shard %d is overloaded: it has %d unfinished cross-shard writes", replica.shardID, limit)
}

func (replica *Replica) checkLeader() *pb.Error {
	if replica.leadership == nil {
		replica.QueryLeader()
		return replica.newNotLeaderError()
	}
	if !replica.verification.isVerified {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is not verified")
	}
	// One timestamp from a clock that is hours ahead would end the history and expire every request.
	if !replica.host.Clock.HasReference() {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "has not yet compared its clock with its peers'")
	}
	return nil
}

// checkDiskSpace refuses puts while a live replica's disk is full. Deletes use the reserved space.
func (replica *Replica) checkDiskSpace(request *pb.WriteRequest) *pb.Error {
	var fullNode identity.NodeID
	if replica.host.isDiskFull {
		fullNode = replica.host.Node
	}
	for _, follower := range replica.leadership.followers {
		if follower.isDiskFull && replica.isLive(follower.id) {
			fullNode = follower.id.GetNode()
		}
	}
	if fullNode == 0 || !slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return !mutation.Delete }) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d refuses puts: the disk of node %d is full", replica.shardID, fullNode)
}

package directory

import (
	"fmt"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/balancer"
	"github.com/wilvane/tidemark/internal/directory/catalog"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// finalOrderCodes are the failures of an order that a retry cannot overcome.
var finalOrderCodes = []pb.ErrorCode{
	pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_STALE_FENCE,
	pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
}

// orderLeader sends an order to a shard's leader, with retries. Before each attempt, prepare
// returns the shard's route and a new order, or a nil order if nothing is left to do.
func (directory *Directory) orderLeader(prepare func() (*pb.Route, *directorypb.ShardOrder), done func(*pb.Error)) {
	call := directory.newLeaderCall(callTimeout)
	var attempt func()
	finishAttempt := func(failure *pb.Error) {
		if failure == nil {
			directory.Sync(func(*pb.Error) { done(nil) })
		} else if slices.Contains(finalOrderCodes, failure.Code) || !call.scheduleRetry(failure, attempt) {
			done(failure)
		}
	}
	attempt = func() {
		route, order := prepare()
		if order == nil {
			done(nil)
			return
		}
		node := call.retry.SelectNode(route, func(node identity.NodeID) bool {
			return node == identity.NodeID(route.GetLeaderNodeId()) || directory.options.Liveness.IsLive(node)
		})
		if node == 0 {
			finishAttempt(routing.NewNoNodeError(route))
			return
		}
		order.ShardId, order.Generation = route.Shard.Id, route.Shard.Generation
		directory.callAgentByAnyPath(node, &directorypb.AgentRequest{Order: order}, callTimeout, func(response *directorypb.AgentResponse) {
			finishAttempt(response.Error)
		})
	}
	attempt()
}

// executeOrder runs an order if this node leads the shard at the order's generation.
func (directory *Directory) executeOrder(order *directorypb.ShardOrder, done func(*pb.Error)) {
	options := &directory.options
	shardID := identity.ShardID(order.ShardId)
	route := options.Store.GetRoute(shardID)
	refuse := func(code pb.ErrorCode, reason string) {
		failure := pb.NewError(code, "shard %d on node %d: %s", shardID, options.NodeID, reason)
		if route != nil {
			failure.Routes = []*pb.Route{route}
		}
		done(failure)
	}
	switch {
	case identity.NodeID(route.GetLeaderNodeId()) != options.NodeID:
		refuse(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "not the leader")
	case route.Shard.Generation != order.Generation:
		refuse(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "the descriptor has changed")
	case order.Fence != nil && len(order.SplitKeys) > 0:
		directory.RecordChange(&Change{Fence: order.Fence}, func(failure *pb.Error) {
			if failure != nil {
				done(failure)
				return
			}
			directory.executeOrder(&directorypb.ShardOrder{ShardId: order.ShardId, Generation: order.Generation, SplitKeys: order.SplitKeys}, done)
		})
	case order.Fence != nil:
		change := &Change{Fence: order.Fence, Object: fmt.Sprintf("the leadership of shard %d", shardID)}
		directory.acceptLocalChange(change, func(failure *pb.Error) {
			switch {
			case failure != nil:
				done(failure)
			case options.Store.GetRoute(shardID).GetTerm() != route.Term: // Another leader may have executed a later order.
				refuse(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the leader has changed")
			default:
				directory.executeOrder(&directorypb.ShardOrder{ShardId: order.ShardId, Generation: order.Generation, LeaderNodeId: order.LeaderNodeId}, done)
			}
		})
	case order.AddNodeId != 0 && !catalog.IsActive(directory.GetNode(identity.NodeID(order.AddNodeId))):
		done(newInvalidError("node %d is not active, and cannot receive a replica", order.AddNodeId))
	case order.AddNodeId != 0:
		options.Store.AddReplica(shardID, order.Generation, identity.NodeID(order.AddNodeId), identity.ReplicaID(order.ReplacesId), done)
	case order.CancelMove:
		options.Store.CancelMove(shardID)
		done(nil)
	case order.Consolidates:
		directory.balancer.OfferForConsolidation(shardID, done)
	case len(order.SplitKeys) > 0:
		directory.balancer.SplitShard(shardID, order.SplitKeys, balancer.SplitByCommand,
			func(_ []identity.ShardID, failure *pb.Error) { done(failure) })
	case identity.NodeID(order.LeaderNodeId) == options.NodeID:
		done(nil)
	case !options.Liveness.CanLead(identity.NodeID(order.LeaderNodeId)):
		done(newInvalidError("node %d cannot lead: it is down or draining, or its disk or clock is faulty", order.LeaderNodeId))
	default:
		// The caller retries until the new leader answers.
		if failure := options.Store.TransferLeader(shardID, identity.NodeID(order.LeaderNodeId)); failure != nil {
			done(failure)
			return
		}
		refuse(pb.ErrorCode_ERROR_CODE_NOT_LEADER, "the leadership transfer has not finished")
	}
}

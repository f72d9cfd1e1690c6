package directory

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/routing"
)

// summaryTimeout bounds the calls that have a fallback.
const summaryTimeout = time.Second

// NodeStatus describes one node.
type NodeStatus struct {
	Record *directorypb.NodeRecord
	// Summary is nil if the node is unreachable.
	Summary *directorypb.NodeSummary
}

// Register gives a new node an ID. A repeated token gets the same ID.
func (directory *Directory) Register(token, address, zone string, maxVersion uint32, done func(*Registration, *pb.Error)) {
	node := &directorypb.NodeRecord{Token: token, Address: address, Zone: zone, MaxVersion: maxVersion}
	directory.callService(&directorypb.ServiceRequest{Register: node}, callTimeout, func(response *directorypb.ServiceResponse) {
		if response.Error != nil {
			done(nil, response.Error)
			return
		}
		seed := directory.GetSeed()
		// If a finalization preceded the registration, it has pinned this node.
		seed.Recoveries, seed.RequiredVersion = directory.GetStoredRecoveries(), min(directory.versionFile.pinnedVersion, maxVersion)
		done(&Registration{ClusterId: uint64(directory.options.ClusterID), NodeId: response.NodeId, Seed: seed}, nil)
	})
}

// changeRecords makes a request that writes, and brings this node's copy up to date.
func (directory *Directory) changeRecords(request *directorypb.ServiceRequest, done func(*pb.Error)) {
	directory.callService(request, callTimeout, func(response *directorypb.ServiceResponse) {
		directory.waitForSequence(response.Sequence, response.Error, done)
	})
}

// SetNodeState begins or cancels the removal of a node, or declares its disk destroyed.
func (directory *Directory) SetNodeState(request *pb.SetNodeStateRequest, done func(*pb.Error)) {
	change := &Change{Fence: request.Fence, Object: fmt.Sprintf("the state of node %d", request.NodeId)}
	directory.changeRecords(&directorypb.ServiceRequest{SetNodeState: request, Change: change}, done)
}

// MoveReplica starts to move a shard's replica from one node to another. Balancing then leaves the
// shard alone for an hour, or until the directory's leader changes.
func (directory *Directory) MoveReplica(request *pb.MoveReplicaRequest, done func(*pb.Error)) {
	change := &Change{Fence: request.Fence, Object: fmt.Sprintf("the placement of shard %d", request.ShardId)}
	directory.changeRecords(&directorypb.ServiceRequest{MoveReplica: request, Change: change}, done)
}

// PreSplit starts or continues to split at keys, which are sorted and distinct, and to spread the
// new shards over the nodes. Call it with the same keys until no work remains.
func (directory *Directory) PreSplit(keys [][]byte, rolesCheck *Change, done func(*pb.PreSplitResponse, *pb.Error)) {
	request := &directorypb.ServiceRequest{PreSplit: &pb.PreSplitRequest{Keys: keys}, Change: rolesCheck}
	directory.callService(request, callTimeout, func(response *directorypb.ServiceResponse) { done(response.PreSplit, response.Error) })
}

// ConfirmRecords is SyncRecords for a reader that falls back to the node's copy. It reports whether that is current.
func (directory *Directory) ConfirmRecords(done func(isConfirmed bool)) {
	isDone := false
	finish := func(isConfirmed bool) {
		if !isDone {
			isDone = true
			done(isConfirmed)
		}
	}
	directory.options.Loop.Schedule(summaryTimeout, func() { finish(false) })
	directory.syncRecords(summaryTimeout, func(failure *pb.Error) { finish(failure == nil) })
}

// ListNodeStatuses describes every node in ID order. If the directory is unavailable, it asks
// the nodes themselves.
func (directory *Directory) ListNodeStatuses(done func([]NodeStatus)) {
	finish := func(summaries map[identity.NodeID]*directorypb.NodeSummary) {
		var statuses []NodeStatus
		for _, node := range directory.ListNodes() {
			statuses = append(statuses, NodeStatus{Record: node, Summary: summaries[identity.NodeID(node.Id)]})
		}
		done(statuses)
	}
	directory.callService(&directorypb.ServiceRequest{ListSummaries: true}, summaryTimeout, func(response *directorypb.ServiceResponse) {
		if response.Error != nil {
			directory.collectSummaries(directory.catalog.GetNodeIDs(), finish)
			return
		}
		summaries := map[identity.NodeID]*directorypb.NodeSummary{}
		for _, summary := range response.Summaries {
			summaries[identity.NodeID(summary.NodeId)] = summary
		}
		finish(summaries)
	})
}

// collectSummaries asks nodes directly. An unreachable node has a nil summary.
func (directory *Directory) collectSummaries(nodes []identity.NodeID, done func(map[identity.NodeID]*directorypb.NodeSummary)) {
	summaries := map[identity.NodeID]*directorypb.NodeSummary{}
	nodeCount := len(nodes)
	if nodeCount == 0 {
		done(summaries)
	}
	for _, node := range nodes {
		directory.callAgent(node, &directorypb.AgentRequest{GetSummary: true}, summaryTimeout, func(response *directorypb.AgentResponse) {
			if summaries[node] = response.Summary; len(summaries) == nodeCount {
				done(summaries)
			}
		})
	}
}

// CountReplicas returns the number of shards that have a replica on each node.
func (directory *Directory) CountReplicas() map[identity.NodeID]int {
	return directory.catalog.CountReplicas()
}

// ListShards describes the system shards, then the data shards in key order. Sizes and rates
// are zero while the directory is unavailable.
func (directory *Directory) ListShards(done func([]*pb.ShardInfo)) {
	directory.callService(&directorypb.ServiceRequest{ListUsages: true}, summaryTimeout, func(response *directorypb.ServiceResponse) {
		options := &directory.options
		systemRoutes, routes := options.SystemRoutes.Clone(), options.Routes.Clone()
		var shards []*pb.ShardInfo
		env.RunTask(options.Executor, options.Loop, env.TaskInspect, func() error {
			shards = describeShards(slices.Concat(systemRoutes.List(keyspan.Span{}), routes.List(keyspan.Span{})), response.Usages)
			return nil
		}, func(error) { done(shards) })
	})
}

func describeShards(routes []*pb.Route, usages []*directorypb.ShardUsage) (shards []*pb.ShardInfo) {
	usagesByID := make(map[uint64]*directorypb.ShardUsage, len(usages))
	for _, usage := range usages {
		usagesByID[usage.ShardId] = usage
	}
	for _, route := range routes {
		usage := usagesByID[route.Shard.Id]
		shards = append(shards, &pb.ShardInfo{
			Route: route, StoredBytes: usage.GetBytes(), RequestRate: float64(usage.GetRequestRate()),
			IsMerging: usage.GetIsMerging(), IsManuallySplit: usage.GetIsManuallySplit(),
		})
	}
	return shards
}

// SplitShard makes key the first key of a shard.
func (directory *Directory) SplitShard(key []byte, done func(*pb.Error)) {
	directory.SplitShardForUser(key, nil, done)
}

// SplitShardForUser is SplitShard for a leader that first passes rolesCheck.
func (directory *Directory) SplitShardForUser(key []byte, rolesCheck *Change, done func(*pb.Error)) {
	directory.splitAtKey(directory.options.Routes, key, rolesCheck, done)
}

// SplitSystemShard makes key, which is at least identity.DirectoryEndKey, the first key of a system shard.
func (directory *Directory) SplitSystemShard(key []byte, done func(*pb.Error)) {
	directory.splitAtKey(directory.options.SystemRoutes, key, nil, done)
}

func (directory *Directory) splitAtKey(routes *routing.Cache, key []byte, rolesCheck *Change, done func(*pb.Error)) {
	directory.orderLeader(func() (*pb.Route, *directorypb.ShardOrder) {
		route := routes.Find(key)
		if route != nil && bytes.Equal(route.Shard.Start, key) {
			return route, nil
		}
		return route, &directorypb.ShardOrder{SplitKeys: [][]byte{key}, Fence: rolesCheck.GetFence()}
	}, done)
}

// TransferLeader makes node the leader of a shard, until balancing or a failure changes it.
func (directory *Directory) TransferLeader(request *pb.TransferLeaderRequest, done func(*pb.Error)) {
	shardID, node := identity.ShardID(request.ShardId), identity.NodeID(request.NodeId)
	directory.SyncRecords(func(*pb.Error) {
		route := directory.GetRoute(shardID)
		if route == nil {
			done(directory.catalog.NewMissingShardError(shardID))
			return
		}
		if !route.Shard.FindReplica(node).IsVoter() {
			done(newInvalidError("node %d is not a voter of shard %d", node, shardID))
			return
		}
		directory.orderLeader(func() (*pb.Route, *directorypb.ShardOrder) {
			return directory.GetRoute(shardID), &directorypb.ShardOrder{LeaderNodeId: request.NodeId, Fence: request.Fence}
		}, done)
	})
}

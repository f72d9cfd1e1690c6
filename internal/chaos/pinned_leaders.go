package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// PinnedLeaders has, by shard ID, the only node that may win an election, or zero. It keeps a scenario's
// leaders in place when a busy machine makes them look slow or down.
type PinnedLeaders struct {
	IsEnabled atomic.Bool
	NodeIDs   [128]atomic.Uint32
}

// blocksMessage reports whether a message between replicas could elect another node.
func (pinned *PinnedLeaders) blocksMessage(payload []byte) bool {
	message, err := replica.DecodeMessage(payload)
	if err != nil || message.Kind != replica.KindRaft || int(message.Shard) >= len(pinned.NodeIDs) {
		return false
	}
	candidate := message.From
	switch message.Raft.Type {
	case raft.PreVote, raft.Vote:
	case raft.TimeoutNow:
		candidate = message.To
	default:
		return false
	}
	leaderID := pinned.NodeIDs[message.Shard].Load()
	return leaderID != 0 && leaderID != uint32(candidate.GetNode())
}

// pinLeaders is transferLeaders, after which no other node is elected until unpinLeaders.
func (harness *Harness) pinLeaders(selectLeader func(*pb.ShardDescriptor) *local.Node) {
	fleet := pb.NewFleetClient(harness.Connection)
	for _, shard := range harness.WaitUntilHealthy().Shards {
		shardID, leader := shard.Route.Shard.Id, selectLeader(shard.Route.Shard)
		harness.WaitUntil("a leadership is pinned", recoveryTimeout, func() error {
			harness.setPinnedLeader(shardID, uint32(leader.ID))
			for _, status := range harness.GetNodeStatus(leader).Replicas {
				if status.Route.Shard.Id == shardID && status.Route.LeaderNodeId == uint32(leader.ID) {
					return nil
				}
			}
			harness.setPinnedLeader(shardID, 0) // Another node may have to lead until this one has caught up.
			ctx, cancel := context.WithTimeout(harness.Context, statusTimeout)
			defer cancel()
			_, err := fleet.TransferLeader(ctx, &pb.TransferLeaderRequest{ShardId: shardID, NodeId: uint32(leader.ID)})
			return errors.Join(fmt.Errorf("node %d did not lead shard %d", leader.ID, shardID), err)
		})
	}
}

func (harness *Harness) setPinnedLeader(shardID uint64, nodeID uint32) {
	for _, node := range harness.Cluster.Nodes {
		pinned := &harness.GetFaults(node).PinnedLeaders
		pinned.NodeIDs[shardID].Store(nodeID)
		pinned.IsEnabled.Store(true)
	}
}

func (harness *Harness) unpinLeaders() {
	for _, node := range harness.Cluster.Nodes {
		harness.GetFaults(node).PinnedLeaders.IsEnabled.Store(false)
	}
}

package directory

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/service"
	"github.com/wilvane/tidemark/internal/identity"
)

// startService runs the service if shardID, which this node now leads, is the directory shard.
func (directory *Directory) startService(shardID identity.ShardID) {
	if shardID != identity.DirectoryShardID || directory.service != nil {
		return
	}
	options := &directory.options
	directory.service = service.Start(service.Options{
		NodeID: options.NodeID, Recoveries: options.Recoveries, MaxSettingBytes: MaxSettingBytes, MinClusterVersion: options.Tuning.GetMinVersion(),
		RepairDelay: options.Tuning.RepairDelay, DisableBalancing: options.Tuning.DisableBalancing,
		FanOut: options.Tuning.FeedFanOut, MaxPageCost: options.Tuning.FeedPageCost,
		Loop: options.Loop, Executor: options.Executor, Clock: options.Clock, Store: options.Store, Routes: options.Routes,
		AgentCatalog: directory.catalog.Catalog, Random: options.Random, Logger: options.Logger, Stats: &directory.serviceStats,
		GetSeed: directory.GetSeed, PublishAddress: directory.publishAddress, CheckAddress: directory.addressChecker,
		CallAgent: directory.callAgentByAnyPath, GetSplitBytes: directory.balancer.GetSplitBytes,
		SendSeed: func(node identity.NodeID, seed *Seed) { seedMethod.Notify(options.Endpoint, node, seed) },
		Restart: func() {
			directory.stopService(shardID)
			directory.startService(shardID)
		},
	})
}

func (directory *Directory) stopService(shardID identity.ShardID) {
	running := directory.service
	if shardID != identity.DirectoryShardID || running == nil {
		return
	}
	directory.service = nil
	running.Stop()
}

// isDedicatedLeader reports whether this node runs the service for so many nodes that it should lead no data shard.
func (directory *Directory) isDedicatedLeader() bool {
	return directory.service != nil && len(directory.catalog.GetNodeIDs()) >= directory.options.Tuning.DedicatedLeaderNodeCount
}

// PrepareOfflineShardCount returns a function, for any goroutine, that counts the shards none of whose nodes reports, so that
// no replica can say that it lacks a leader. The count is zero unless this node leads the directory.
func (directory *Directory) PrepareOfflineShardCount() func() int {
	var isSilent map[identity.NodeID]bool
	if directory.service != nil {
		isSilent = directory.service.FindSilentNodes()
	}
	if len(isSilent) == 0 {
		return func() int { return 0 }
	}
	shards := directory.catalog.SnapshotShards()
	return func() (count int) {
		for descriptor := range shards.ListShards() {
			if !slices.ContainsFunc(descriptor.Replicas, func(replica *pb.ReplicaDescriptor) bool { return !isSilent[replica.GetNode()] }) {
				count++
			}
		}
		return count
	}
}

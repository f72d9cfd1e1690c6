package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
)

// configureMerges alternates splits and merges. A merge needs all replicas, so most faults follow one of its steps.
func configureMerges(drawn *parameters, random *rand.Rand) {
	configureDenseFaults(drawn, random)
	drawn.drawIntervals(random, time.Second, 4*time.Second)
	drawn.warmUpDuration, drawn.shardCount, drawn.faultInterval = time.Second, 3, drawn.loadDuration
	drawn.maxFaultDuration = drawElement(random, 100*time.Millisecond, 700*time.Millisecond)
	drawn.descriptorFaultProbability = drawElement(random, 0.03, 0.1, 0.3)
	drawn.loggedChangeFaultProbability = drawElement(random, 0, 0.02)
	drawn.mergeInterval = drawDuration(random, 30*time.Millisecond, 300*time.Millisecond)
}

// drawMerges adds merges to a quarter of the runs of the other profiles.
func (drawn *parameters) drawMerges(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0x6d65726765))
	if drawn.mergeInterval == 0 && random.IntN(4) == 0 {
		drawn.mergeInterval = drawn.actionInterval
	}
	drawn.mergesAutomatically, drawn.budgets.MergeChunkBytes = drawn.mergeInterval != 0, drawElement(random, 100, 1000, 0)
}

func (cluster *cluster) scheduleMerges() {
	if cluster.mergeInterval != 0 {
		cluster.scheduleRepeated(cluster.mergeInterval, func() { cluster.runOnAnyNode(cluster.mergeOrSplit) })
	}
}

// mergeOrSplit keeps the number of data shards between one and five.
func (cluster *cluster) mergeOrSplit(gateway *node.Node) {
	routes := gateway.Routes.List(keyspan.Span{})
	if len(routes) <= 1+cluster.random.IntN(4) {
		// The routes may be stale. A scan of many more shards would outlast the shortest history.
		if cluster.splitCount >= cluster.maxSplitCount+len(cluster.replication.shards)-cluster.replication.countRemainingShards() {
			return
		}
		cluster.splitCount++
		key := makeKey(cluster.random.IntN(cluster.keyCount))
		cluster.printEvent("ACTION split at %s", key)
		gateway.Directory.SplitShard(key, func(*pb.Error) {})
		return
	}
	source := drawElement(cluster.random, routes[1:]...).Shard
	if system := gateway.SystemRoutes.List(keyspan.Span{}); len(system) > 2 && cluster.random.IntN(3) == 0 {
		source = drawElement(cluster.random, system[2:]...).Shard
	}
	cluster.printEvent("ACTION merge shard %d", source.Id)
	gateway.Directory.MergeShard(source, nil, func(_ *pb.MergeShardResponse, failure *pb.Error) {
		cluster.printEvent("the merge of shard %d ended: %v", source.Id, failure)
	})
}

// isMergedAway reports whether a replica has applied a merge that replaced the shard.
func (model *replicationModel) isMergedAway(shard *shardModel) bool {
	return len(shard.spans) > 0 && model.hasMergeAfter(shard, shard.spans[0].span.Start, shard.spans[0].descriptor, true)
}

// hasMergeAfter reports whether a replica has applied a merge of key that is later than descriptor, which is one of writer.
func (model *replicationModel) hasMergeAfter(writer *shardModel, key []byte, descriptor *pb.ShardDescriptor, excludesWriter bool) bool {
	return slices.ContainsFunc(model.shards, func(target *shardModel) bool {
		return target.sharesKeysWith(writer) && (target != writer || !excludesWriter) &&
			slices.ContainsFunc(target.spans, func(history *spanHistory) bool {
				return history.descriptor.MergeGeneration > descriptor.Generation && history.span.ContainsKey(key)
			})
	})
}

func (model *replicationModel) countRemainingShards() int {
	return len(slices.DeleteFunc(slices.Clone(model.shards), model.isMergedAway))
}

// findUnfinishedMerge returns an error while a replica has the state of a merge.
func (cluster *cluster) findUnfinishedMerge() error {
	for _, machine := range cluster.listRunning() {
		for _, running := range machine.node.Store.AppendReplicas(nil) {
			if merge := running.GetState().Merge; merge != nil {
				return fmt.Errorf("shard %d on node %d is in %s of a merge", running.GetShardID(), machine.id, merge.Phase)
			}
		}
	}
	return nil
}

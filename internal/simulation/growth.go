package simulation

import (
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/store"
)

const growthPollInterval = 20 * time.Millisecond

// superviseGrowth takes the operator's steps until no shard of one or two founders is left. It restarts each founder with
// a longer --join once its replicas are verified, and runs `tidemark recover` for such a shard, and no other, if it waits.
func (cluster *cluster) superviseGrowth() {
	isUnverified := func(info store.ReplicaInfo) bool { return !info.IsVerified }
	for _, founder := range cluster.listRunning() {
		if founder.joinAddressCount < founderCount && !slices.ContainsFunc(founder.node.Store.ListReplicas(), isUnverified) {
			cluster.printEvent("ACTION restart node %d with a longer --join", founder.id)
			founder.joinAddressCount = founderCount
			founder.kill(time.Millisecond)
		}
	}
	smallShards := slices.DeleteFunc(cluster.listShards(), func(shard *shardReplicas) bool { return !hasFewVoters(shard.descriptor) })
	hasWaitingVoter := false
	for _, shard := range smallShards {
		for _, info := range shard.infos {
			hasWaitingVoter = hasWaitingVoter || info.WaitReason == replica.WaitReasonPossibleGrowth
		}
	}
	switch {
	case hasWaitingVoter:
		cluster.counts["growths that needed tidemark recover"]++
		cluster.permitRecoveries(smallShards, cluster.superviseGrowth)
	case len(smallShards) > 0 || len(cluster.listRunning()) < len(cluster.machines):
		cluster.world.Schedule(growthPollInterval, cluster.superviseGrowth)
	}
}

// hasFewVoters reports whether damaged disks can be all the voters, or all of one half of a joint configuration.
func hasFewVoters(descriptor *pb.ShardDescriptor) bool {
	incoming, outgoing := listVoterSets(descriptor)
	return min(len(incoming), len(outgoing)) <= maxDamagedCount
}

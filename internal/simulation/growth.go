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
// a longer --join once its replicas are verified, and runs `tidemark recover` for such a shard if a voter waits after a reboot or
// damage of its own machine. Any other wait lasts, and fails the run.
func (cluster *cluster) superviseGrowth() {
	isUnverified := func(info store.ReplicaInfo) bool { return !info.IsDurablyVerified }
	for _, founder := range cluster.listRunning() {
		if founder.joinAddressCount < founderCount && !slices.ContainsFunc(founder.node.Store.ListReplicas(), isUnverified) {
			cluster.printEvent("ACTION restart node %d with a longer --join", founder.id)
			founder.joinAddressCount = founderCount
			founder.kill(time.Millisecond)
		}
	}
	smallShards := slices.DeleteFunc(cluster.listShards(), func(shard *shardReplicas) bool { return !hasFewVoters(shard.descriptor) })
	waitingShards := slices.DeleteFunc(slices.Clone(smallShards), func(shard *shardReplicas) bool {
		return !slices.ContainsFunc(cluster.machines, func(voter *machine) bool {
			return shard.infos[voter.id].WaitReason == replica.WaitReasonPossibleGrowth && (voter.hasRebooted || cluster.wasDamaged(voter.id))
		})
	})
	switch {
	case len(waitingShards) > 0:
		cluster.counts["growths that needed tidemark recover"]++
		cluster.permitRecoveries(waitingShards, cluster.superviseGrowth)
	case len(smallShards) > 0 || len(cluster.listRunning()) < len(cluster.machines):
		cluster.world.Schedule(growthPollInterval, cluster.superviseGrowth)
	}
}

// hasFewVoters reports whether damaged disks can be all the voters, or all of one half of a joint configuration.
func hasFewVoters(descriptor *pb.ShardDescriptor) bool {
	incoming, outgoing := listVoterSets(descriptor)
	return min(len(incoming), len(outgoing)) <= maxDamagedCount
}

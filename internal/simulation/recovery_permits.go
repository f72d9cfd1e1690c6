package simulation

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// confirmationDelay separates the status that the operator sees from the permits that it sends.
const confirmationDelay = 500 * time.Millisecond

// allowRecovery repeats `tidemark recover` until the run ends. It is safe once every machine is reachable,
// because no more than getMaxDamagedCount voters of a shard are then missing or rolled back.
func (cluster *cluster) allowRecovery() {
	cluster.counts["runs that needed tidemark recover"]++
	cluster.runRecoverCommand()
}

func (cluster *cluster) runRecoverCommand() {
	cluster.permitRecoveries(cluster.listShards(), cluster.runRecoverCommand)
}

// permitRecoveries runs `tidemark recover` for those of shards that wait, and then calls done.
func (cluster *cluster) permitRecoveries(shards []*shardReplicas, done func()) {
	var permits []*pb.RecoveryPermit
	for _, shard := range shards {
		reports := map[identity.NodeID]*pb.ReplicaStatus{}
		for id, info := range shard.infos {
			reports[id] = info.MakeReport()
		}
		if !shard.descriptor.HasQuorum(func(id identity.ReplicaID) bool { return reports[id.GetNode()].GetIsVerified() }) {
			permits = append(permits, rejoin.MakePermit(shard.descriptor.GetShardID(), reports))
		}
	}
	cluster.world.Schedule(confirmationDelay, func() {
		for _, permit := range permits {
			cluster.printEvent("ACTION recover shard %d", permit.ShardId)
			for _, machine := range cluster.listRunning() {
				running := machine.node
				running.Loop.Post(func() { running.Store.PermitRecovery(permit) })
			}
		}
		done()
	})
}

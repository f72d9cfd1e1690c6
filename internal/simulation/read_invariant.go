package simulation

import (
	"math"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica"
)

// votingPeriod is a time during which a replica was verified and had one term.
type votingPeriod struct{ term, lastEvent uint64 }

// recordVotingPeriod ends the replica's period, and starts the next one if it is verified.
func (cluster *cluster) recordVotingPeriod(local *durableCopy) {
	id := local.replica.GetID()
	periods := local.shard.votingPeriods[id]
	if count := len(periods); count > 0 {
		periods[count-1].lastEvent = min(periods[count-1].lastEvent, cluster.world.GetEventCount())
	}
	if local.state.IsVerified {
		local.shard.votingPeriods[id] = append(periods, votingPeriod{local.state.Term, math.MaxUint64})
	}
}

// recordVerifiedReplicas records, between two callbacks of a cycle, the replicas that have become verified since their last
// inspection. Such a replica may confirm a read and raise its term before the next one. Its period ends in the current event.
func (cluster *cluster) recordVerifiedReplicas(replicas []*replica.Replica) {
	for _, running := range replicas {
		shard := cluster.replication.findShard(running.GetShardID())
		if shard == nil {
			continue
		}
		periods := shard.votingPeriods[running.GetID()]
		if count := len(periods); count > 0 && periods[count-1].lastEvent == math.MaxUint64 {
			continue
		}
		if state := running.Inspect(); state.IsVerified {
			shard.votingPeriods[running.GetID()] = append(periods, votingPeriod{state.Term, cluster.world.GetEventCount()})
		}
	}
}

// serveRequest passes request to the node of target, on its loop. If it is a latest get for a leader
// and succeeds, a quorum must have confirmed it: each member was verified and in no later term after
// the get arrived, and answered a message that left after it arrived. The check knows no message type.
func (cluster *cluster) serveRequest(target *machine, request *pb.Request, respond func(*pb.Response)) {
	server, network, node, arrivalEvent := target.node, target.transport, target.id, cluster.world.GetEventCount()
	if get := request.Get; get == nil || !request.Direct || get.ReadTimestamp != 0 || get.ReplicaNodeId != 0 || get.Session != nil {
		server.Serve(request, respond)
		return
	}
	shardID, _ := server.Store.FindShard(request.Get.Key)
	route := server.Store.GetRoute(shardID)
	server.Serve(request, func(response *pb.Response) {
		defer respond(response)
		if response.Error != nil {
			return
		}
		cluster.counts["checked: read quorums"]++
		// The leader's term may have begun in the step in which the get arrived.
		if cluster.givesUpEntries || !target.isInCluster() {
			return
		}
		shard, term := cluster.replication.findShard(shardID), uint64(math.MaxUint64)
		for ledTerm, leader := range shard.leaders {
			if leader.GetID().GetNode() == node && ledTerm >= route.Term {
				term = min(term, ledTerm)
			}
		}
		hasConfirmed := func(id identity.ReplicaID) bool {
			return id.GetNode() == node || network.HasRoundTripSince(id.GetNode(), arrivalEvent) &&
				slices.ContainsFunc(shard.votingPeriods[id], func(period votingPeriod) bool {
					return period.term <= term && period.lastEvent >= arrivalEvent
				})
		}
		for generation := route.Shard.Generation; term != math.MaxUint64; generation++ {
			descriptor := cluster.observed.descriptors[shardNumber{route.Shard.Id, generation}]
			if descriptor == nil {
				break
			}
			if descriptor.HasQuorum(hasConfirmed) {
				return
			}
		}
		cluster.reportFailure(
			"unconfirmed read: node %d answered a latest get on shard %d in term %d, but no quorum confirmed that term after it arrived",
			node, shardID, route.Term)
	})
}

// sendReadBurst sends overlapping latest gets of key to each node that believes that it leads the key's
// shard. Only serveRequest judges them, so they cost little.
func (cluster *cluster) sendReadBurst(key []byte) {
	for _, target := range cluster.listRunning() {
		if id, _ := target.node.Store.FindShard(key); target.node.Store.GetRoute(id).GetLeaderNodeId() != uint32(target.id) {
			continue
		}
		process := target.process
		for range 1 + cluster.random.IntN(3) {
			cluster.world.Schedule(drawDuration(cluster.random, 50*time.Microsecond, 3*time.Millisecond), func() {
				process.Post(func() {
					cluster.serveRequest(target, &pb.Request{Direct: true, Get: &pb.GetRequest{Key: key}}, func(*pb.Response) {})
				})
			})
		}
	}
}

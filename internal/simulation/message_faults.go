package simulation

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/transport"
)

// messageSelector reports whether a fault affects a message.
type messageSelector func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool

// hashNumber returns a pseudo-random number that depends only on salt and number.
func hashNumber(salt, number uint64) uint64 { return rand.NewPCG(salt, number).Uint64() }

// drawMessageSelector selects messages to or from target and up to four other nodes: the calls between
// nodes, or the replica messages of some shards and types. The failure detector sees none of this.
func (cluster *cluster) drawMessageSelector(target *machine) messageSelector {
	random, nodes := cluster.random, []identity.NodeID{target.id}
	for range drawElement(random, 0, 0, 1, 2, 4) {
		nodes = append(nodes, drawElement(random, cluster.machines...).id)
	}
	selected := drawElement(random, transport.ChannelReplica, transport.ChannelReplica, transport.ChannelReplica, transport.ChannelRPC)
	salt, isOutgoing := random.Uint64(), random.IntN(3) == 0
	shardDivisor, typeDivisor := drawElement[uint64](random, 1, 1, 2, 3), drawElement[uint64](random, 1, 2, 4, 4)
	cluster.printEvent("  channel %d of nodes %v (outgoing: %t), 1/%d of the shards, 1/%d of the types",
		selected, nodes, isOutgoing, shardDivisor, typeDivisor)
	return func(from, to identity.NodeID, channel transport.Channel, payload []byte) bool {
		if isOutgoing {
			to = from
		}
		if channel != selected || !slices.Contains(nodes, to) {
			return false
		}
		if channel != transport.ChannelReplica {
			return true
		}
		shard, messageType := replica.ClassifyMessage(payload)
		return hashNumber(salt, uint64(shard))%shardDivisor == 0 && hashNumber(^salt, messageType)%typeDivisor == 0
	}
}

func injectDroppedMessages(target *machine, duration time.Duration) {
	cluster := target.cluster
	isSelected := cluster.drawMessageSelector(target)
	cluster.scheduleEnd(duration, cluster.world.AddInterceptor(
		func(from, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			return 0, isSelected(from, to, channel, payload)
		}))
}

// injectDelayedMessages holds messages until the fault ends, or each for its whole duration. They
// then reach a later term or a later boot of their destination.
func injectDelayedMessages(target *machine, duration time.Duration) {
	cluster := target.cluster
	isSelected, endTime, isConstant := cluster.drawMessageSelector(target), cluster.getTime()+duration, cluster.random.IntN(2) == 0
	cluster.scheduleEnd(duration, cluster.world.AddInterceptor(
		func(from, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			switch {
			case !isSelected(from, to, channel, payload):
				return 0, false
			case isConstant:
				return min(duration, cluster.loadDuration), false
			}
			return max(min(endTime, cluster.faultsEnd)-cluster.getTime(), 0), false
		}))
}

// dropReplicaMessages drops, for duration, the messages of the shards from firstShard on to the nodes for which isAffected holds.
func (cluster *cluster) dropReplicaMessages(duration time.Duration, firstShard identity.ShardID, isAffected func(identity.NodeID) bool) {
	cluster.scheduleEnd(duration, cluster.world.AddInterceptor(
		func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if channel != transport.ChannelReplica || !isAffected(to) {
				return 0, false
			}
			shard, _ := replica.ClassifyMessage(payload)
			return 0, shard >= firstShard
		}))
}

// injectLaggingReplicas cuts off the data replicas of target, which still hears from the directory. The
// operator may move a replica that has logged a split or move meanwhile, and the node's timeouts then expire.
func injectLaggingReplicas(target *machine, duration time.Duration) {
	cluster, id := target.cluster, target.id
	cluster.dropReplicaMessages(duration, identity.DirectoryShardID+1, func(node identity.NodeID) bool { return node == id })
	for _, local := range target.node.Store.AppendReplicas(nil) {
		if !local.Inspect().HasUnappliedChange || cluster.random.IntN(4) == 0 {
			continue
		}
		descriptor := local.GetState().Descriptor
		move := &pb.MoveReplicaRequest{ShardId: descriptor.Id, FromNodeId: uint32(id)}
		for _, machine := range cluster.machines {
			if descriptor.FindReplica(machine.id) == nil {
				move.ToNodeId = uint32(machine.id)
			}
		}
		cluster.world.Schedule(duration/8, func() {
			if cluster.isFaultPhase() {
				cluster.printEvent("ACTION move shard %d from node %d to node %d", move.ShardId, id, move.ToNodeId)
				cluster.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.MoveReplica(move, func(*pb.Error) {}) })
			}
		})
		cluster.world.Schedule(min(duration, cluster.faultsEnd-cluster.getTime())*7/8, func() {
			if target.node != nil && target.node.Routes.Find(descriptor.Start).GetShard().FindReplica(id) == nil {
				cluster.skipTime([]*machine{target}, maxSkippedTime/2)
			}
		})
	}
}

// recordMessages records the replica messages that target receives for duration. replay sends them again,
// at their original intervals, to a node that has forgotten them.
func recordMessages(target *machine, duration time.Duration) (replay func(delay time.Duration)) {
	cluster, id, startTime := target.cluster, target.id, target.cluster.getTime()
	var sends []func(delay time.Duration)
	cluster.scheduleEnd(duration, cluster.world.AddInterceptor(
		func(from, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if to == id && channel == transport.ChannelReplica {
				sender := cluster.findMachine(from)
				process, network, offset := sender.process, sender.transport, cluster.getTime()-startTime
				sends = append(sends, func(delay time.Duration) {
					cluster.world.Schedule(delay+offset, func() { process.Post(func() { network.Send(to, channel, payload) }) })
				})
			}
			return 0, false
		}))
	return func(delay time.Duration) {
		cluster.counts["messages replayed to an old disk"] += uint64(len(sends))
		for _, send := range sends {
			send(delay)
		}
	}
}

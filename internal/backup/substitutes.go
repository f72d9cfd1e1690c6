package backup

import (
	"maps"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/rpc"
)

// A leader that cannot write to the repository keeps its leaderships, and names another voter of each shard as its substitute. That
// writes the shard's change files from its own replica, or for the directory the ledger. Two writers at once only repeat
// work, as after a leader change, so no answer depends on an assignment. See journal/substitute-writers.md.

var substitutionMethod = rpc.NewMethod[backuppb.Substitution, backuppb.Substitution](154)

// substitutes is what a node has assigned, and what it was assigned.
type substitutes struct {
	// ledgerNode is zero unless this node leads the directory, and has a substitute. That stays while it works, because
	// each new writer restarts the bases in progress.
	ledgerNode identity.NodeID
	// notifiedNodes received the last assignments.
	notifiedNodes []identity.NodeID
	// byLeader has the last assignment from each node.
	byLeader map[identity.NodeID]assignment
}

type assignment struct {
	// shardIDs is sorted.
	shardIDs []uint64
	// receiveTime is monotonic.
	receiveTime time.Duration
}

// chooseSubstitute returns a live voter of leader's shard without a known fault, or zero. The shards of one leader get different ones.
func (service *Service) chooseSubstitute(leader *replica.Replica) identity.NodeID {
	voters := placement.GetVoters(leader.GetState().Descriptor)
	for index := range voters {
		if node := voters[(int(leader.GetShardID().GetSerialNumber())+index)%len(voters)]; service.canSubstitute(node) {
			return node
		}
	}
	return 0
}

func (service *Service) canSubstitute(node identity.NodeID) bool {
	return node != service.Endpoint.GetNodeID() && service.Liveness.IsLive(node) && !service.hasWriteFault(node)
}

// assignSubstitutes runs periodically. It tells the node's peers and the directory's replicas about failure, and then about its end.
func (service *Service) assignSubstitutes(failure error, canWriteLedger bool) {
	state, directory := &service.substitutes, service.Store.FindReplica(identity.DirectoryShardID)
	switch {
	case directory == nil || !directory.IsLeader():
		state.ledgerNode = 0
	case state.ledgerNode != 0 && service.canSubstitute(state.ledgerNode) && slices.Contains(directory.GetState().Descriptor.ListNodes(), state.ledgerNode):
	case canWriteLedger:
		state.ledgerNode = 0
	default:
		state.ledgerNode = service.chooseSubstitute(directory)
	}
	shardIDsByNode := map[identity.NodeID][]uint64{}
	if failure != nil {
		shardIDsByNode = service.assignDataShards()
	}
	if state.ledgerNode != 0 {
		shardIDsByNode[state.ledgerNode] = append(shardIDsByNode[state.ledgerNode], uint64(identity.DirectoryShardID))
	}
	nodes := slices.Sorted(maps.Keys(shardIDsByNode))
	for _, node := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodes, state.notifiedNodes)))) {
		slices.Sort(shardIDsByNode[node])
		substitutionMethod.Notify(service.Endpoint, node, &backuppb.Substitution{Error: convertError(failure), ShardIds: shardIDsByNode[node]})
	}
	state.notifiedNodes = nodes
}

// assignDataShards has an entry for each node that must know of this one's fault, even if that gets no shard.
func (service *Service) assignDataShards() map[identity.NodeID][]uint64 {
	shardIDsByNode, replicas := map[identity.NodeID][]uint64{}, service.Store.AppendReplicas(nil)
	for _, node := range service.SystemRoutes.Find(nil).GetShard().ListNodes() {
		shardIDsByNode[node] = nil
	}
	for _, local := range replicas {
		for _, node := range local.GetState().Descriptor.ListNodes() {
			shardIDsByNode[node] = nil
		}
	}
	for _, local := range replicas {
		if !local.IsLeader() || local.GetShardID().IsSystem() {
			continue
		}
		if node := service.chooseSubstitute(local); node != 0 {
			shardIDsByNode[node] = append(shardIDsByNode[node], uint64(local.GetShardID()))
		}
	}
	return shardIDsByNode
}

func (service *Service) handleSubstitution(leader identity.NodeID, request *backuppb.Substitution, _ func(*backuppb.Substitution)) {
	service.recordNodeFailure(leader, request.Error)
	if service.substitutes.byLeader == nil {
		service.substitutes.byLeader = map[identity.NodeID]assignment{}
	}
	service.substitutes.byLeader[leader] = assignment{request.ShardIds, service.Loop.GetMonotonicTime()}
	if len(request.ShardIds) == 0 {
		delete(service.substitutes.byLeader, leader)
	}
}

// isSubstitute reports whether the present leader of local's shard has recently named this node. local may be nil.
func (service *Service) isSubstitute(local *replica.Replica) bool {
	if local == nil || len(service.substitutes.byLeader) == 0 {
		return false
	}
	assigned := service.substitutes.byLeader[identity.NodeID(local.GetRoute().GetLeaderNodeId())]
	_, isListed := slices.BinarySearch(assigned.shardIDs, uint64(local.GetShardID()))
	return isListed && !service.isExpired(assigned.receiveTime)
}

// isResponsibleFor reports whether the node should write all change files of local's shard. A leader with
// a substitute keeps trying, because only an attempt shows that its fault has ended.
func (service *Service) isResponsibleFor(local *replica.Replica) bool {
	return local.IsLeader() || service.isSubstitute(local) && local.Inspect().IsVerified
}

// isLedgerWriter reports whether the node should append to the ledger, plan bases and expire files.
func (service *Service) isLedgerWriter() bool {
	return service.Directory.IsLeader() && service.substitutes.ledgerNode == 0 || service.isSubstitute(service.Store.FindReplica(identity.DirectoryShardID))
}

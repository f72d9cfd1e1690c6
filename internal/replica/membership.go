package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/replica/raft"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// learnerTimeout is how long a learner's node may be down before the leader abandons its move.
const learnerTimeout = 20 * time.Second

const (
	roleVoter    = pb.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = pb.ReplicaRole_REPLICA_ROLE_INCOMING
	roleOutgoing = pb.ReplicaRole_REPLICA_ROLE_OUTGOING
)

// A move has three steps, each a committed descriptor, so any leader can continue it:
//
//	add a learner -> joint: learner INCOMING, replaced voter OUTGOING -> leave the joint configuration

func findRole(descriptor *pb.ShardDescriptor, role pb.ReplicaRole) *pb.ReplicaDescriptor {
	for _, replica := range descriptor.Replicas {
		if replica.Role == role {
			return replica
		}
	}
	return nil
}

var voterSetsByRole = map[pb.ReplicaRole]raft.VoterSets{
	roleVoter: raft.Voter, roleLearner: raft.Learner, roleIncoming: raft.NewVoter, roleOutgoing: raft.OldVoter,
}

// listMembers derives Raft's configuration from a descriptor.
func listMembers(descriptor *pb.ShardDescriptor) (members []raft.Member) {
	for _, peer := range descriptor.Replicas {
		members = append(members, raft.Member{ID: peer.GetReplicaID(), Sets: voterSetsByRole[peer.Role]})
	}
	return members
}

// readMembershipChange returns the descriptor change at index, or nil if that is of another kind.
func (replica *Replica) readMembershipChange(index uint64) (*shardpb.ChangeReplicas, error) {
	entries, err := replica.group.GetEntries(index, index+1, 0)
	var commands []*shardpb.Command
	if err == nil {
		_, commands, err = shard.DecodeEntry(entries[0])
	}
	if err != nil {
		return nil, fmt.Errorf("read entry %d of shard %d: %w", index, replica.shardID, err)
	}
	return commands[0].GetChangeReplicas(), nil
}

// hasLeft reports whether the descriptor proves that the shard no longer has the replica id.
func (replica *Replica) hasLeft(id identity.ReplicaID) bool {
	if id != 0 && slices.Contains(replica.memberIDs[:], id) {
		return false
	}
	descriptor := replica.state.Descriptor
	return id.GetSequence() < descriptor.NextReplicaSequence && descriptor.FindReplica(id.GetNode()).GetReplicaID() != id
}

func (replica *Replica) cacheMemberIDs() {
	clear(replica.memberIDs[:])
	for index, peer := range replica.state.Descriptor.Replicas[:min(len(replica.state.Descriptor.Replicas), len(replica.memberIDs))] {
		replica.memberIDs[index] = peer.GetReplicaID()
	}
}

// adoptDescriptor makes the replica follow the descriptor that it has just applied.
func (replica *Replica) adoptDescriptor(previous *pb.ShardDescriptor) {
	if replica.adoptMergeStep() {
		return
	}
	if !bytes.Equal(replica.state.Descriptor.GetKeySpan().End, previous.GetKeySpan().End) {
		replica.host.stats.Splits++
		replica.checkpoint.published = replica.state
		return
	}
	replica.host.stats.MembershipChanges++
	replica.cacheMemberIDs()
	replica.raft.SetConfiguration(listMembers(replica.state.Descriptor))
	replica.earlyDescriptor = nil
	// Raft stores a commit index only with the next append. Without it, a restart would return to the previous
	// configuration, whose quorum can need a node that the operator has removed since.
	replica.rejoin.storeHardState()
	replica.watchPeers(previous, replica.state.Descriptor)
	if replica.leadership != nil {
		replica.leadership.updateFollowers()
		replica.leadership.announceMembership(previous)
	} else if replica.hasLeft(replica.leaderID) {
		// Its messages are ignored from now on, even the one that says that it stepped down.
		replica.election.forgetLeader()
	}
}

// announceMembership contacts the replicas that a change has added or removed, which Raft does not.
func (leadership *leadership) announceMembership(previous *pb.ShardDescriptor) {
	replica := leadership.replica
	current := replica.state.Descriptor
	for _, peer := range previous.Replicas {
		if peer.GetReplicaID() != replica.id && current.FindReplica(peer.GetNode()).GetId() != peer.Id {
			replica.sendMessage(peer.GetReplicaID(), &Message{Kind: KindRemoved})
		}
	}
	for _, peer := range current.Replicas {
		if previous.FindReplica(peer.GetNode()) == nil {
			leadership.sendHeartbeat(peer.GetReplicaID())
		}
	}
}

// checkDescriptorChange reports why the leader cannot start a split or membership change now.
func (replica *Replica) checkDescriptorChange() *pb.Error {
	if failure := replica.checkLeader(); failure != nil {
		return failure
	}
	if !replica.leadership.isReady || replica.raft.GetTransferTarget() != 0 || len(replica.descriptorChangeIndexes) > 0 {
		return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is changing its leader or descriptor")
	}
	return replica.state.CheckDescriptorChange()
}

// proposeDescriptorChange proposes command as an entry of its own. checkDescriptorChange has passed.
func (proposer *proposer) proposeDescriptorChange(command *shardpb.Command, done func(*pb.Error)) {
	proposer.proposeBatch()
	err := proposer.batch.AddCheckedCommand(command, proposer.replica.state.ClusterVersion)
	if err != nil {
		done(proposer.replica.refuseUnsupportedCommand(err))
		return
	}
	proposer.batched = append(proposer.batched, proposal{done: func(result shard.Result) { done(result.Error) }})
	proposer.replica.host.proposalBytes += proposer.batch.GetSize()
	proposer.replica.leadership.isUrgent = true
	proposer.proposeEntry(proposer.finishEntry())
}

func (proposer *proposer) proposeReplicas(replicas []*pb.ReplicaDescriptor, done func(*pb.Error)) {
	descriptor := proposer.replica.state.Descriptor
	change := &shardpb.ChangeReplicas{
		Generation: descriptor.Generation, Replicas: replicas, NextReplicaSequence: descriptor.NextReplicaSequence,
	}
	for _, peer := range replicas {
		change.NextReplicaSequence = max(change.NextReplicaSequence, peer.GetReplicaID().GetSequence()+1)
	}
	proposer.proposeDescriptorChange(&shardpb.Command{Kind: &shardpb.Command_ChangeReplicas{ChangeReplicas: change}}, done)
}

// Split moves [keys[i], keys[i+1]) to the new shard shardIDs[i]. boundary may be nil.
func (replica *Replica) Split(keys [][]byte, shardIDs []identity.ShardID, boundary *shardpb.Boundary, done func(*pb.Error)) {
	if failure := replica.checkSplitOrMove(); failure != nil {
		done(failure)
		return
	}
	// Until the shard splits at the bounds of a hold, no purge frees its space. The split's flush has a reservation.
	isAtHoldBounds, refusingFlags := replica.state.GCPolicy.HasHoldBounds(keys), diskFlags
	if isAtHoldBounds {
		refusingFlags = flagNoWrites
	} else if replica.maySplitUseReserve() {
		refusingFlags = flagNoPointDeletes | flagNoWrites
	}
	if replica.HasFullDisk() && (replica.host.diskFlags&refusingFlags != 0 || !replica.leadership.hasQuorumWithSpace(refusingFlags, false)) {
		done(pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d cannot split: its leader or its quorum has a full disk", replica.shardID))
		return
	}
	split := &shardpb.Split{Generation: replica.state.Descriptor.Generation, Keys: keys, IsAtHoldBounds: isAtHoldBounds}
	// The bound of a hold lasts as long as the hold, because shards with different holds do not merge.
	if !split.IsAtHoldBounds {
		split.Boundary = boundary
	} else {
		split.Boundary = &shardpb.Boundary{PurgeTimestamp: cmp.Or(boundary.GetPurgeTimestamp(), shard.RuleBoundMark)}
	}
	for _, id := range shardIDs {
		split.ShardIds = append(split.ShardIds, uint64(id))
	}
	replica.leadership.proposer.proposeDescriptorChange(&shardpb.Command{Kind: &shardpb.Command_Split{Split: split}}, done)
}

// AddReplica adds a learner on node, in place of any other learner. The leader then makes it a voter
// and removes the voter replaces, so the number of voters never changes. done runs when the learner is added.
func (replica *Replica) AddReplica(generation uint64, node identity.NodeID, replaces identity.ReplicaID, done func(*pb.Error)) {
	failure := replica.checkSplitOrMove()
	descriptor := replica.state.Descriptor
	switch {
	case failure != nil:
	case descriptor.Generation != generation:
		failure = replica.newRoutingError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "has generation %d, expected %d", descriptor.Generation,
			generation)
	case findRole(descriptor, roleIncoming) != nil || findRole(descriptor, roleOutgoing) != nil:
		failure = replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is finishing another move")
	case descriptor.FindReplica(node) != nil:
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "shard %d already has a replica on node %d", replica.shardID, node)
	case descriptor.CountVoters() == 1: // Any earlier copy of that voter's disk would remain a quorum.
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "shard %d has a single voter, which cannot move", replica.shardID)
	case descriptor.FindReplica(replaces.GetNode()).GetReplicaID() != replaces || !descriptor.FindReplica(replaces.GetNode()).IsVoter():
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "shard %d has no voter to replace on node %d", replica.shardID,
			replaces.GetNode())
	case findRole(descriptor, roleLearner) != nil:
		replica.leadership.removeLearner(func(failure *pb.Error) {
			if failure != nil {
				done(failure)
			} else {
				replica.AddReplica(generation+1, node, replaces, done)
			}
		})
		return
	}
	if failure != nil {
		done(failure)
		return
	}
	learner := &pb.ReplicaDescriptor{
		Id: uint64(identity.MakeReplicaID(descriptor.NextReplicaSequence, node)), Role: roleLearner, ReplacesId: uint64(replaces),
	}
	replica.leadership.proposer.proposeReplicas(append(slices.Clip(descriptor.Replicas), learner), done)
}

// CancelMove makes one attempt to remove the learner, if there is one.
func (replica *Replica) CancelMove() {
	if replica.checkDescriptorChange() == nil && findRole(replica.state.Descriptor, roleLearner) != nil {
		replica.leadership.removeLearner(func(*pb.Error) {})
	}
}

func (leadership *leadership) removeLearner(done func(*pb.Error)) {
	replicas := slices.Clone(leadership.replica.state.Descriptor.Replicas)
	leadership.proposer.proposeReplicas(slices.DeleteFunc(replicas,
		func(peer *pb.ReplicaDescriptor) bool { return peer.Role == roleLearner }), done)
}

// advanceMembership takes the next step of a move. A step that fails is taken again later.
func (leadership *leadership) advanceMembership() {
	replica := leadership.replica
	if !leadership.isMoving {
		return
	}
	descriptor := replica.state.Descriptor
	replica.requestTick()
	if replica.checkDescriptorChange() != nil {
		return
	}
	ignoreFailure := func(*pb.Error) {}
	learner := findRole(descriptor, roleLearner)
	progress := leadership.findFollower(learner.GetReplicaID())
	switch {
	case learner == nil && descriptor.FindReplica(replica.host.Node).GetRole() == roleOutgoing:
		leadership.requestTransfer()
	case learner == nil:
		leadership.proposer.proposeReplicas(listReplicasAfterJoint(descriptor), ignoreFailure)
	case learner.ReplacesId == 0 || descriptor.CountVoters() == 1: // Only data of format version 5 or lower has such a learner.
		leadership.removeLearner(ignoreFailure)
	case !replica.isLive(progress.ID):
		if replica.host.Loop.GetMonotonicTime()-progress.liveTime >= learnerTimeout {
			leadership.removeLearner(ignoreFailure)
		}
	case progress.diskFlags&flagDiskFull != 0: // The directory cancels the move after that node's next report.
	case progress.isVerified && progress.MatchIndex >= leadership.tickCommitIndex:
		leadership.enterJointConfiguration(learner, ignoreFailure)
	}
}

func listReplicasAfterJoint(joint *pb.ShardDescriptor) (replicas []*pb.ReplicaDescriptor) {
	for _, peer := range joint.Replicas {
		if peer.Role != roleOutgoing {
			replicas = append(replicas, &pb.ReplicaDescriptor{Id: peer.Id})
		}
	}
	return replicas
}

func (leadership *leadership) enterJointConfiguration(learner *pb.ReplicaDescriptor, done func(*pb.Error)) {
	replica := leadership.replica
	joint := &pb.ShardDescriptor{}
	for _, peer := range replica.state.Descriptor.Replicas {
		role := roleVoter
		switch peer.Id {
		case learner.Id:
			role = roleIncoming
		case learner.ReplacesId:
			role = roleOutgoing
		}
		joint.Replicas = append(joint.Replicas, &pb.ReplicaDescriptor{Id: peer.Id, Role: role})
	}
	if leadership.hasUsableQuorum(joint) {
		leadership.proposer.proposeReplicas(joint.Replicas, done)
	}
}

// hasUsableQuorum reports whether the live, verified replicas are a quorum of descriptor.
func (leadership *leadership) hasUsableQuorum(descriptor *pb.ShardDescriptor) bool {
	replica := leadership.replica
	return descriptor.HasQuorum(func(id identity.ReplicaID) bool {
		return id == replica.id || (replica.isLive(id) && leadership.findFollower(id).isVerified)
	})
}

// CountCommittedVoters is CountVoters of the last committed configuration. The replica never campaigns in an earlier one.
func (replica *Replica) CountCommittedVoters() (int, error) {
	for _, index := range slices.Backward(replica.descriptorChangeIndexes) {
		if index > replica.raft.GetCommitIndex() {
			continue
		}
		change, err := replica.readMembershipChange(index)
		if err != nil || change != nil {
			return (&pb.ShardDescriptor{Replicas: change.GetReplicas()}).CountVoters(), err
		}
	}
	return replica.state.Descriptor.CountVoters(), nil
}

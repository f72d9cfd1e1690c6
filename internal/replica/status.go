package replica

import (
	"fmt"
	"slices"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/replica/rejoin"
)

// Status describes a replica at one moment.
type Status struct {
	Descriptor *pb.ShardDescriptor
	// Leader is zero if the replica knows of none.
	Leader                         identity.NodeID
	Term                           uint64
	IsLeader, IsVerified, IsIntact bool
	Incarnation                    rejoin.Incarnation
	// IsDurablyVerified is set once a restart of the process would keep IsVerified. Operators see only this.
	IsDurablyVerified bool
	// HasLostData is set from a known loss of acknowledged data until the replica is verified.
	HasLostData bool
	// RecoveryOrder is negative if the log ends before the entry at which a successor continues the shard, and zero if it ends there.
	RecoveryOrder int
	// WaitReason says why the replica does not serve. It is empty if it does.
	WaitReason                                            string
	LastIndex, CommitIndex, AppliedIndex, CheckpointIndex uint64
	// Lag is how long the replica takes to apply a committed entry. It is zero below LagThreshold.
	Lag time.Duration
	// LeaderCommitIndex is the highest commit index that a leader has stated. It may be beyond the log.
	LeaderCommitIndex uint64
	// Followers is set on a leader.
	Followers []FollowerStatus
}

// FollowerStatus is a leader's view of another replica.
type FollowerStatus struct {
	ID                 identity.ReplicaID
	MatchIndex         uint64
	IsLive, IsVerified bool
	// HasFault is set if its node lacks the replica, or has a full or stalled disk.
	HasFault bool
	// CanSucceed is set if the leader would start a transfer to it.
	CanSucceed bool
}

// GetStatus returns the replica's current status.
func (replica *Replica) GetStatus() Status {
	status := Status{
		Descriptor: replica.state.Descriptor, Leader: replica.leaderID.GetNode(), Term: replica.raft.GetTerm(),
		IsLeader: replica.leadership != nil, IsVerified: replica.rejoin.IsCurrent(), IsIntact: replica.rejoin.IsIntact(),
		IsDurablyVerified: replica.rejoin.isDurablyVerified(),
		WaitReason:        replica.getWaitReason(), LastIndex: replica.raft.GetLastIndex(), CommitIndex: replica.raft.GetCommitIndex(),
		HasLostData: replica.rejoin.hasLostData(), Incarnation: replica.rejoin.GetIncarnation(), RecoveryOrder: replica.compareWithRecovery(),
		AppliedIndex: replica.state.AppliedIndex, CheckpointIndex: replica.checkpoint.published.AppliedIndex,
		LeaderCommitIndex: replica.lag.leaderCommitIndex,
	}
	if replica.lag.isLagging() {
		status.Lag = replica.lag.lag
	}
	if replica.leadership != nil {
		for _, follower := range replica.leadership.followers {
			isStalled := replica.host.Liveness.GetRestrictions(follower.ID.GetNode())&liveness.RestrictionDiskStalled != 0
			hasFault := follower.isMissing || replica.leadership.isOutOfSpace(follower) || isStalled
			status.Followers = append(status.Followers, FollowerStatus{
				follower.ID, follower.MatchIndex, replica.isLive(follower.ID), follower.isVerified, hasFault,
				replica.leadership.canSucceed(follower) && !follower.isLagging,
			})
		}
	}
	return status
}

// IsAdmittedFollower reports whether the replica catches up with a live leader, after an admission that follows its start.
func (replica *Replica) IsAdmittedFollower() bool {
	return replica.rejoin.GetState() == rejoin.Admitted && replica.rejoin.AcceptsAppend(replica.raft.GetTerm()) &&
		replica.HasLeader() && !replica.IsLeader() && replica.isLive(replica.leaderID)
}

// CountHealthyVoters returns how many voters a leader can rely on, itself included.
func (status *Status) CountHealthyVoters() int {
	count := 1
	for _, follower := range status.Followers {
		if status.Descriptor.FindReplica(follower.ID.GetNode()).IsVoter() && follower.isHealthy() {
			count++
		}
	}
	return count
}

func (follower FollowerStatus) isHealthy() bool {
	return follower.IsLive && follower.IsVerified && !follower.HasFault
}

// HasHealthyQuorum reports whether a leader can commit a write. hasDiskFault describes its own node.
func (status *Status) HasHealthyQuorum(hasDiskFault bool) bool {
	return status.Descriptor.HasQuorum(func(id identity.ReplicaID) bool {
		return id.GetNode() == status.Leader && !hasDiskFault ||
			slices.ContainsFunc(status.Followers, func(follower FollowerStatus) bool { return follower.ID == id && follower.isHealthy() })
	})
}

// MakeReport returns the status for the admin API, without the fields that only the store knows.
func (status *Status) MakeReport() *pb.ReplicaStatus {
	return &pb.ReplicaStatus{
		Route:    &pb.Route{Shard: status.Descriptor, LeaderNodeId: uint32(status.Leader), Term: status.Term},
		IsLeader: status.IsLeader, IsVerified: status.IsDurablyVerified, WaitReason: status.WaitReason, AppliedIndex: status.AppliedIndex,
		LagNanoseconds: uint64(status.Lag), HasLostData: status.HasLostData, Incarnation: uint64(status.Incarnation), LastIndex: status.LastIndex,
		IsBehindRecovery: status.RecoveryOrder < 0, IsAtRecovery: status.RecoveryOrder == 0,
	}
}

func (replica *Replica) getWaitReason() string {
	switch state := replica.rejoin.GetState(); {
	case state == rejoin.Current && replica.leaderID == 0:
		return "no leader is elected"
	case state == rejoin.Current:
		return ""
	case state == rejoin.Admitted:
		return "catching up after a restart"
	case replica.rejoin.hasLostData():
		return "has lost data, to corruption or an old copy of its disk; waiting for a leader or for voters that have not"
	}
	var missingNodes []identity.NodeID
	for _, peer := range replica.state.Descriptor.Replicas {
		if peer.IsVoter() && !replica.isLive(peer.GetReplicaID()) && !replica.host.Plan.IsExcluded(peer.GetNode()) {
			missingNodes = append(missingNodes, peer.GetNode())
		}
	}
	return fmt.Sprintf("restarted from a disk that may be an old copy; waiting for a leader or for every voter (unreachable nodes: %v)",
		missingNodes)
}

package replica

import (
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
)

// DiskState says what a node has no space for. Only the log budget refuses the commands that finish writes or free space.
type DiskState struct {
	// RefusesPuts and RefusesPointDeletes apply to every shard that has a replica on the node.
	RefusesPuts, RefusesPointDeletes bool
	// RefusesWrites applies to the shards that have no quorum without such nodes, and includes range deletes.
	RefusesWrites bool
	// LimitsLog gives the log a budget, which is a share of AvailableBytes.
	LimitsLog      bool
	AvailableBytes int64
}

const diskFlags = flagDiskFull | flagNoPointDeletes | flagNoWrites | flagLogLimited | flagNoEntries

// SetDiskState replaces the state of the node's disk.
func (host *Host) SetDiskState(state DiskState) {
	host.diskFlags = 0
	if host.logBudget.update(state, host.Log.GetBytes()); state.LimitsLog {
		host.diskFlags |= flagLogLimited
	}
	if state.RefusesPuts {
		host.diskFlags |= flagDiskFull
	}
	if state.RefusesPointDeletes {
		host.diskFlags |= flagNoPointDeletes
	}
	if state.RefusesWrites {
		host.diskFlags |= flagNoWrites
	}
}

// RefusesWrites returns that field of the DiskState.
func (host *Host) RefusesWrites() bool { return host.diskFlags&flagNoWrites != 0 }

func (host *Host) getDiskFlags() messageFlags {
	if !host.hasLogBudget(0) {
		return host.diskFlags | flagNoEntries
	}
	return host.diskFlags
}

// findFullNode returns the node of a live replica that reports flag, or zero.
func (leadership *leadership) findFullNode(flag messageFlags) identity.NodeID {
	replica := leadership.replica
	for _, follower := range leadership.followers {
		if follower.diskFlags&flag != 0 && replica.isLive(follower.ID) {
			return follower.ID.GetNode()
		}
	}
	if replica.host.getDiskFlags()&flag != 0 {
		return replica.host.Node
	}
	return 0
}

// hasQuorumWithSpace reports whether the shard can commit without the replicas that report flag.
// With needsResponse, it also omits the followers that have yet to answer a heartbeat.
func (leadership *leadership) hasQuorumWithSpace(flag messageFlags, needsResponse bool) bool {
	replica := leadership.replica
	return replica.raft.HasQuorum(func(id identity.ReplicaID) bool {
		if id == replica.id {
			return replica.host.getDiskFlags()&flag == 0
		}
		follower := leadership.findFollower(id)
		return replica.isLive(id) && follower.diskFlags&flag == 0 && (!needsResponse || !follower.needsHeartbeat)
	})
}

// checkDiskSpace reports why the replicas' disks have no space for request.
func (proposer *proposer) checkDiskSpace(request *pb.WriteRequest) *pb.Error {
	leadership := proposer.replica.leadership
	if leadership.findFullNode(diskFlags) == 0 {
		return nil
	}
	refuse := func(refused string, node identity.NodeID) *pb.Error {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d refuses %s: the disk of node %d is full", proposer.replica.shardID, refused, node)
	}
	if slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return !mutation.Delete }) {
		return refuse("puts", leadership.findFullNode(diskFlags))
	}
	if node := leadership.findFullNode(flagNoWrites); node != 0 && !leadership.hasQuorumWithSpace(flagNoWrites, false) {
		return refuse("all writes", node)
	}
	if node := leadership.findFullNode(flagNoPointDeletes); node != 0 && len(request.Mutations) > 0 {
		return refuse("point deletes, which take space, but accepts range deletes", node)
	}
	return nil
}

// transferToNodeWithSpace hands the leadership to a follower that does not lag, once a quorum has newly reported that it
// accepts writes or, if this leader's log is limited, that it can log more than this leader.
func (leadership *leadership) transferToNodeWithSpace() {
	replica := leadership.replica
	if now := replica.host.Loop.GetMonotonicTime(); now >= leadership.nextSpaceQueryTime {
		leadership.nextSpaceQueryTime = now + transferRetryInterval
		for _, follower := range leadership.followers {
			// By the heartbeat, heartbeatDelay from now, a disk that filled together with this one has been measured.
			follower.needsHeartbeat, follower.progressTime = true, now
		}
	}
	replica.requestTick()
	worstFlag := flagNoWrites
	if !replica.host.hasLogBudget(0) {
		worstFlag = flagNoEntries
	} else if replica.host.isLogLimited() {
		worstFlag = flagLogLimited
	}
	if !leadership.hasQuorumWithSpace(worstFlag, true) {
		return
	}
	acceptsRecentLag := replica.host.isLogLimited() || replica.lag.lag >= lagMemory
	for _, follower := range leadership.followers {
		isCandidate := !follower.needsHeartbeat && follower.diskFlags&worstFlag == 0 && (acceptsRecentLag || !follower.hasRecentLag)
		if isCandidate && replica.TransferLeadership(follower.ID.GetNode()) == nil {
			return
		}
	}
}

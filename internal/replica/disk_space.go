package replica

import (
	"cmp"
	"slices"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/shard"
)

// DiskState says what a node has no space for. Reads and the commands that finish writes or free space are never refused.
type DiskState struct {
	// Each applies to the shards that have no live quorum without such nodes. RefusesWrites includes range deletes.
	RefusesPuts, RefusesPointDeletes, RefusesWrites bool
	// IsExhausted is set shortly before the log would wait for space.
	IsExhausted bool
	// MaxAppendBytes bounds, with RefusesPointDeletes, the writes that followers log until the next state in shards that have a quorum without them.
	MaxAppendBytes int64
}

const diskFlags = flagDiskFull | flagNoPointDeletes | flagNoWrites

// SetDiskState replaces the state of the node's disk.
func (host *Host) SetDiskState(state DiskState) {
	host.diskFlags, host.isDiskExhausted, host.remainingAppendBytes = 0, state.IsExhausted, state.MaxAppendBytes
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

// findFullNode returns the node of a live replica that reports flag, or zero.
func (leadership *leadership) findFullNode(flag messageFlags) identity.NodeID {
	replica := leadership.replica
	for _, follower := range leadership.followers {
		if follower.diskFlags&flag != 0 && replica.isLive(follower.ID) {
			return follower.ID.GetNode()
		}
	}
	if replica.host.diskFlags&flag != 0 {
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
			return replica.host.diskFlags&flag == 0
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
	hasPut := slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return !mutation.Delete })
	checkQuorum := func(isAffected bool, flag messageFlags, refused string) *pb.Error {
		node := leadership.findFullNode(flag)
		if !isAffected || node == 0 || leadership.hasQuorumWithSpace(flag, false) {
			return nil
		}
		return pb.NewError(pb.ErrorCode_ERROR_CODE_DISK_FULL, "shard %d refuses %s: the disk of node %d is full", proposer.replica.shardID, refused, node)
	}
	failure := cmp.Or(checkQuorum(hasPut, diskFlags, "puts"), checkQuorum(true, flagNoWrites, "all writes"),
		checkQuorum(len(request.Mutations) > 0, flagNoPointDeletes, "point deletes, which take space, but accepts range deletes"))
	if failure != nil || len(request.Mutations) == 0 {
		return failure
	}
	return leadership.leaveFullDisk()
}

// leaveFullDisk begins to hand over the leadership of a full node whose shard has a quorum with space. It returns a
// retryable error once the node has no space left for the writes that arrive meanwhile.
func (leadership *leadership) leaveFullDisk() *pb.Error {
	replica, host := leadership.replica, leadership.replica.host
	if host.diskFlags == 0 {
		return nil
	}
	host.Loop.Post(func() {
		if replica.leadership == leadership && host.Loop.GetMonotonicTime() >= leadership.nextTransferTime {
			leadership.transferToNodeWithSpace()
		}
	})
	if host.diskFlags&(flagNoPointDeletes|flagNoWrites) == 0 {
		return nil
	}
	return replica.newRoutingError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "is handing over its leadership, because the disk is full")
}

// skipsAppend reports whether a follower falls behind instead of logging the rows of message, so that it keeps its reservations,
// or any entry, so that it can still vote. It also skips writes that exceed DiskState.MaxAppendBytes, and counts the others.
// It logs them all once its shard needs it for a quorum.
func (host *Host) skipsAppend(message *Message) bool {
	if host.diskFlags&flagNoPointDeletes == 0 || !message.hasFlag(flagQuorumHasSpace) {
		return false
	}
	entries := message.Raft.Entries
	if host.isDiskExhausted && len(entries) > 0 || !message.Shard.IsSystem() && slices.ContainsFunc(entries, shard.AddsRows) {
		return true
	}
	var byteCount int64
	for _, entry := range entries {
		if shard.HasWrite(entry) {
			byteCount += int64(len(entry.Data))
		}
	}
	if byteCount > host.remainingAppendBytes {
		return true
	}
	host.remainingAppendBytes -= byteCount
	return false
}

// isOutOfSpace reports whether no quorum can rely on candidate: it refuses all writes, or has fallen behind
// and may lack the space to catch up.
func (leadership *leadership) isOutOfSpace(candidate *follower) bool {
	return candidate.diskFlags&flagNoWrites != 0 || candidate.diskFlags&flagNoPointDeletes != 0 && !leadership.isKeepingUp(candidate)
}

// getSpaceFlags returns the flags of an append to receiver.
func (leadership *leadership) getSpaceFlags(receiver *follower) messageFlags {
	if receiver.diskFlags != 0 && leadership.hasQuorumOf(func(other *follower) bool {
		return other.diskFlags&(flagNoPointDeletes|flagNoWrites) == 0 && leadership.hasCurrentCopy(other)
	}) {
		return flagQuorumHasSpace
	}
	return 0
}

func (leadership *leadership) hasCurrentCopy(candidate *follower) bool {
	return leadership.replica.isLive(candidate.ID) && candidate.isVerified && leadership.isKeepingUp(candidate)
}

// HasCurrentQuorumWithout reports whether the replica leads a quorum that is live, verified and up to date, and does not include id.
func (replica *Replica) HasCurrentQuorumWithout(id identity.ReplicaID) bool {
	leadership := replica.leadership
	return leadership != nil && leadership.hasQuorumOf(func(other *follower) bool { return other.ID != id && leadership.hasCurrentCopy(other) })
}

// transferToNodeWithSpace hands the leadership to a follower that does not lag, once a quorum has newly reported that it
// accepts writes or, if this leader's disk is full, that it has more space.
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
	if replica.host.diskFlags != 0 && leadership.hasQuorumWithSpace(flagDiskFull, false) {
		worstFlag = flagDiskFull
	} else if replica.host.diskFlags&flagNoPointDeletes != 0 && leadership.hasQuorumWithSpace(flagNoPointDeletes, false) {
		worstFlag |= flagNoPointDeletes
	}
	if !leadership.hasQuorumWithSpace(worstFlag, true) {
		return
	}
	acceptsRecentLag := replica.host.RefusesWrites() || replica.lag.lag >= lagMemory
	for _, follower := range leadership.followers {
		isCandidate := !follower.needsHeartbeat && follower.diskFlags&worstFlag == 0 && (acceptsRecentLag || !follower.hasRecentLag)
		if isCandidate && replica.TransferLeadership(follower.ID.GetNode()) == nil {
			return
		}
	}
}

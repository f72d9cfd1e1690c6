package replica

import (
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// probePut stands for any put. It is never proposed.
var probePut = &pb.WriteRequest{Mutations: []*pb.Mutation{{}}}

// GetPutRefusal returns why a leader would refuse a new put now, by the checks of Write. It is empty on a follower.
func (replica *Replica) GetPutRefusal() string {
	if replica.leadership == nil {
		return ""
	}
	failure := replica.checkLeader()
	if threshold := replica.machine.GetRequestThreshold(); failure == nil && replica.host.Clock.GetPhysicalTime() < threshold {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED,
			"shard %d refuses writes until %s, unless the client adapts its request IDs: it evicted IDs up to that time while most clocks were ahead",
			replica.shardID, threshold.ToTime().UTC().Format(time.RFC3339))
	}
	if failure == nil {
		failure = replica.leadership.proposer.checkCandidate(candidate{write: probePut, isProvisional: true})
	}
	if failure == nil {
		failure = checkCrossShardCount(replica.shardID, len(replica.state.Pending)+replica.leadership.proposer.crossShardCount, maxCrossShardCount)
	}
	return failure.GetMessage()
}

// HasFullDisk reports whether a leader knows of a live replica whose disk is full.
func (replica *Replica) HasFullDisk() bool {
	return replica.leadership != nil && replica.leadership.findFullNode(diskFlags) != 0
}

// HasDiskBelowReservations reports whether a leader knows of a live replica that has no space even for point deletes.
func (replica *Replica) HasDiskBelowReservations() bool {
	return replica.leadership != nil && replica.leadership.findFullNode(flagNoPointDeletes|flagNoWrites) != 0
}

// maySplitUseReserve reports whether erasure waits for the merge that follows a split, and the shard has few tombstones.
// A split writes all of those to the manifest again.
func (replica *Replica) maySplitUseReserve() bool {
	const maxTombstoneBytes = 1 << 20 // Half of the smallest reservation for the log.
	mark := replica.state.Boundary.GetPurgeTimestamp()
	tombstoneBytes, _ := replica.machine.GetTree().EstimateTombstoneBytes()
	return mark != 0 && mark <= uint64(replica.state.GCThreshold) && tombstoneBytes <= maxTombstoneBytes
}

package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// probePut stands for any put. It is never proposed.
var probePut = &pb.WriteRequest{Mutations: []*pb.Mutation{{}}}

// GetPutRefusal returns why a leader would refuse a new put now, by the checks of Write. It is empty on a follower.
func (replica *Replica) GetPutRefusal() string {
	if replica.leadership == nil {
		return ""
	}
	refusedCount := replica.host.stats.RefusedRequests
	defer func() { replica.host.stats.RefusedRequests = refusedCount }()
	failure := replica.checkLeader()
	if failure == nil {
		// No client has the ID zero, so only the timestamp can cause an answer.
		id := tombstone.RequestID{Sequence: 1, Timestamp: replica.host.Clock.GetPhysicalTime()}
		replica.answerRetry(id, probePut, func(response *pb.Response) { failure = response.Error })
	}
	if failure == nil {
		failure = replica.checkWrite(probePut, false)
	}
	if failure == nil {
		failure = replica.checkCrossShardCount(len(replica.state.Pending), maxCrossShardCount)
	}
	return failure.GetMessage()
}

// HasFullDisk reports whether a leader knows of a live replica whose disk is full.
func (replica *Replica) HasFullDisk() bool {
	return replica.leadership != nil && replica.checkDiskSpace(probePut) != nil
}

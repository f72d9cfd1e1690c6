package replica

import (
	"fmt"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
)

// getRequestWindow returns the non-zero bounds of the ID timestamps that a leader accepts. It follows
// the clocks in both directions, so that it recovers when they do.
func (replica *Replica) getRequestWindow() (oldest, newest hlc.Timestamp) {
	return computeRequestWindow(replica.host.Clock)
}

func computeRequestWindow(clock *hlc.Clock) (oldest, newest hlc.Timestamp) {
	earliest, latest := clock.GetRecentRange()
	return max(earliest.Add(-shard.RequestLifetime), 1), latest.Add(shard.RequestLifetime)
}

func (replica *Replica) checkRequestTimestamp(timestamp hlc.Timestamp) *pb.Error {
	failure := CheckRequestTimestamp(replica.host.Clock, timestamp)
	if failure != nil && timestamp != 0 && timestamp == replica.getRequiredIDTimestamp() {
		return nil
	}
	return failure
}

// getRequiredIDTimestamp returns the shard's request threshold if that refuses IDs which the clocks permit, as after the
// eviction of IDs from clocks that were ahead. Otherwise it returns zero.
func (replica *Replica) getRequiredIDTimestamp() hlc.Timestamp {
	threshold := replica.machine.GetRequestThreshold()
	if threshold == 0 || !replica.host.Clock.HasReference() {
		return 0
	}
	if oldest, _ := replica.getRequestWindow(); threshold <= oldest {
		return 0
	}
	return threshold
}

// AddRequiredIDTimestamp adds the result of getRequiredIDTimestamp to the REQUEST_EXPIRED of an idTimestamp below it, so that
// the sender can choose an ID that the shard accepts. failure may be nil.
func (replica *Replica) AddRequiredIDTimestamp(failure *pb.Error, idTimestamp hlc.Timestamp) {
	if failure.GetCode() != pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED {
		return
	}
	if required := replica.getRequiredIDTimestamp(); idTimestamp < required {
		failure.Timestamp = uint64(required)
		failure.Message = fmt.Sprintf("id.timestamp %d is below %d, up to which shard %d has evicted results; "+
			"an earlier attempt may have been applied", idTimestamp, required, replica.shardID)
	}
}

// CheckRequestTimestamp refuses an ID that is too old, or whose result would be kept too long. clock has a reference.
func CheckRequestTimestamp(clock *hlc.Clock, timestamp hlc.Timestamp) *pb.Error {
	switch oldest, newest := computeRequestWindow(clock); {
	case timestamp < oldest:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED,
			"id.timestamp %d is over %s behind the cluster's clock; an earlier attempt may have been applied",
			timestamp, shard.RequestLifetime)
	case timestamp > newest:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"id.timestamp is %d, above the limit of %d, which is %s ahead of the cluster's clock", timestamp, newest, shard.RequestLifetime)
	}
	return nil
}

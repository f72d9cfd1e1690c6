package replica

import (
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
	return CheckRequestTimestamp(replica.host.Clock, timestamp)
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

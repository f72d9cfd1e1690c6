package purge

import (
	"math"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// validatePurge checks the ID, the cutoff and the limits of a write that has no result yet, and changes nothing.
// It precedes the first effect of a purge that has several, and CheckPurge runs it too.
func (service *Service) validatePurge(write *pb.WriteRequest, cutoff uint64, done func(*pb.Error)) {
	service.validateRequestID(write, func(failure *pb.Error) {
		if failure != nil {
			done(failure)
			return
		}
		service.validateCutoff(write.GetHomeKey(), cutoff, func(failure *pb.Error) {
			if failure != nil || write.Purge.GetAllowLarge() || write.IsKeyPurge() {
				done(failure)
			} else {
				service.Limits.CheckLimits(write.RangeDeletes, hlc.Timestamp(cutoff), done)
			}
		})
	})
}

// validateRequestID applies a leader's limits to the ID's timestamp, which may be ahead of the clocks if the home shard requires that.
func (service *Service) validateRequestID(write *pb.WriteRequest, done func(*pb.Error)) {
	var refusal *pb.Error
	if clock := service.options.Clock; write.Id != nil && clock.HasReference() {
		refusal = replica.CheckRequestTimestamp(clock, hlc.Timestamp(write.Id.Timestamp))
	}
	if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT {
		done(refusal)
		return
	}
	// The answer to an expired ID has the required timestamp.
	expiredID := &pb.RequestId{ClientId: write.Id.ClientId, Sequence: math.MaxUint64, Timestamp: 1}
	service.options.Coordinator.FindResult(shardpb.CopyWrite(write, expiredID, 0, write.Cutoff), func(result *pb.Response, failure *pb.Error) {
		if failure == nil && result.GetError().GetTimestamp() != write.Id.Timestamp {
			failure = refusal
		}
		done(failure)
	})
}

// validateCutoff applies the limit of a read timestamp. A claim above it would let a rerun remove rows that do not exist yet.
func (service *Service) validateCutoff(homeKey []byte, cutoff uint64, done func(*pb.Error)) {
	if hlc.Timestamp(cutoff) <= service.options.Clock.GetPhysicalTime() {
		done(nil)
		return
	}
	service.options.Coordinator.Serve(&pb.Request{Get: &pb.GetRequest{Key: homeKey, ReadTimestamp: cutoff}}, func(response *pb.Response) {
		switch failure := response.Error; failure.GetCode() {
		case pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
			done(nil)
		case pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT:
			done(pb.NewInvalidError("cutoff is not a readable timestamp: %s", failure.Message))
		default:
			done(failure)
		}
	})
}

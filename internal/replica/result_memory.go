package replica

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A result stays for shard.RequestLifetime, so a leader bounds their memory by refusing writes. From MemoryLimits.ResultBytes it
// refuses the clients that have many results, a quarter above it the puts of new clients, and a half above it every write
// that adds a result. One client thus blocks no other, and new clients block neither the known ones nor deletes.

// resultUsage saves a measurement of the stored results for each write. The zero value has none.
type resultUsage struct {
	appliedIndex  uint64
	measuredBytes int64
	// addedBytes is the most that the writes since the measurement add.
	addedBytes int64
}

// ExceedsResultMemory reports whether the shard's stored results exceed MemoryLimits.ResultBytes.
func (replica *Replica) ExceedsResultMemory() bool {
	limit := replica.memoryLimits.ResultBytes
	return limit > 0 && replica.machine.GetResultStats().MemoryBytes > limit
}

// checkResultMemory refuses a write that has no result yet, if the shard has no memory for one.
func (replica *Replica) checkResultMemory(write *pb.WriteRequest) *pb.Error {
	usage, limit, appliedIndex := &replica.resultUsage, replica.memoryLimits.ResultBytes, replica.state.AppliedIndex
	if limit == 0 {
		return nil
	}
	if usage.appliedIndex == 0 || usage.measuredBytes+usage.addedBytes >= limit && usage.appliedIndex != appliedIndex {
		*usage = resultUsage{appliedIndex: appliedIndex, measuredBytes: replica.machine.GetResultStats().MemoryBytes}
	}
	if usage.addedBytes += shard.MaxResultBytes; usage.measuredBytes < limit {
		return nil
	}
	maxBytes, advice := limit+limit/2, "retry later"
	switch growth := replica.machine.ClassifyResultGrowth(shardpb.ConvertRequestID(write.Id), write.LowestUnansweredSequence); {
	case growth == shard.NoGrowth:
		return nil
	case growth == shard.AddsToLongList:
		maxBytes, advice = limit, "advance lowest_unanswered_sequence"
	case growth == shard.AddsClient && write.HasPuts():
		maxBytes, advice = limit+limit/4, "reuse client IDs"
	}
	if usage.measuredBytes < maxBytes {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
		"the results that shard %d keeps for retries take %d bytes of the %d that --memory leaves them on node %d, and each stays for %s; "+
			"%s, or raise --memory", replica.shardID, usage.measuredBytes, maxBytes, replica.host.Node, shard.RequestLifetime, advice)
}

package replica

import (
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// A result stays for shard.RequestLifetime, so a leader bounds their memory by refusing writes. From MemoryLimits.ResultBytes it
// refuses the clients that have many results, a quarter above it the puts of new clients, and a half above it every write
// that adds a result. One client thus blocks no other, and new clients block neither the known ones nor deletes.
// Past the last two limits, each authenticated user has a reserve, so that no user blocks another.

// A user's reserve is what remains of twice MemoryLimits.ResultBytes, divided by resultReserveDivisor. It is at least the limit divided
// by minResultReserveDivisor, because a split or the growth of other shards can lower the limit far below the stored results.
const (
	resultReserveDivisor    = 4
	minResultReserveDivisor = 32
)

// resultCharges has what the replica has admitted from each user's reserve as the leader, in one period of shard.RequestLifetime.
type resultCharges struct {
	// endTime is monotonic.
	endTime   time.Duration
	userBytes map[string]int64
}

// chargeResult charges one result to user. It returns false instead if that user's charges have reached reserveBytes.
func (charges *resultCharges) chargeResult(user string, reserveBytes int64, now time.Duration) bool {
	if now >= charges.endTime {
		*charges = resultCharges{endTime: now + shard.RequestLifetime, userBytes: map[string]int64{}}
	}
	if charges.userBytes[user] >= reserveBytes {
		return false
	}
	charges.userBytes[strings.Clone(user)] += shard.MaxResultBytes
	return true
}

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

// checkResultMemory refuses a write of user that has no result yet, if the shard has no memory for one.
func (replica *Replica) checkResultMemory(write *pb.WriteRequest, user string) *pb.Error {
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
	maxBytes, advice, hasReserve := limit+limit/2, "retry later", user != ""
	switch growth := replica.machine.ClassifyResultGrowth(shardpb.ConvertRequestID(write.Id), write.LowestUnansweredSequence); {
	case growth == shard.NoGrowth:
		return nil
	case growth == shard.AddsToLongList:
		maxBytes, advice, hasReserve = limit, "advance lowest_unanswered_sequence", false
	case growth == shard.AddsClient && write.HasPuts():
		maxBytes, advice = limit+limit/4, "reuse client IDs"
	}
	reserveBytes := max((2*limit-usage.measuredBytes)/resultReserveDivisor, limit/minResultReserveDivisor, shard.MaxResultBytes)
	if usage.measuredBytes < maxBytes || hasReserve && replica.resultCharges.chargeResult(user, reserveBytes, replica.host.Loop.GetMonotonicTime()) {
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
		"the results that shard %d keeps for retries take %d bytes of the %d that --memory leaves them on node %d, and each stays for %s; "+
			"%s, or raise --memory", replica.shardID, usage.measuredBytes, maxBytes, replica.host.Node, shard.RequestLifetime, advice)
}

package tidemarkpb

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var statusCodes = map[ErrorCode]codes.Code{
	ErrorCode_ERROR_CODE_INVALID_ARGUMENT:    codes.InvalidArgument,
	ErrorCode_ERROR_CODE_NOT_LEADER:          codes.Unavailable,
	ErrorCode_ERROR_CODE_WRONG_SHARD:         codes.Unavailable,
	ErrorCode_ERROR_CODE_UNAVAILABLE:         codes.Unavailable,
	ErrorCode_ERROR_CODE_OVERLOADED:          codes.ResourceExhausted,
	ErrorCode_ERROR_CODE_DISK_FULL:           codes.ResourceExhausted,
	ErrorCode_ERROR_CODE_PRECONDITION_FAILED: codes.FailedPrecondition,
	ErrorCode_ERROR_CODE_SEALED:              codes.FailedPrecondition,
	ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:  codes.OutOfRange,
	ErrorCode_ERROR_CODE_ABORTED:             codes.Aborted,
	ErrorCode_ERROR_CODE_STALE_FENCE:         codes.Aborted,
	ErrorCode_ERROR_CODE_CONFLICT:            codes.Aborted,
	ErrorCode_ERROR_CODE_PERMISSION_DENIED:   codes.PermissionDenied,
	ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT:      codes.FailedPrecondition, // No generic retry policy repeats this code.
}

// GRPCStatus is the status of a call that fails with this error, which is in its details. An
// unknown outcome has the code Unknown, so that no generic retry policy repeats the write.
func (failure *Error) GRPCStatus() *status.Status {
	code, found := statusCodes[failure.GetCode()]
	if !found {
		code = codes.Unknown
	}
	plain := status.New(code, failure.GetMessage())
	if detailed, err := plain.WithDetails(failure); err == nil {
		return detailed
	}
	return plain
}

// DescribeState returns "up", or the most serious thing that is wrong with the node.
func (node *NodeStatus) DescribeState() string {
	switch {
	case node.Error != "":
		return "unreachable"
	case node.LeadRestriction != "":
		return node.LeadRestriction
	case !node.IsReady:
		return "catching up"
	case node.LagNanoseconds != 0:
		return "lagging by " + time.Duration(node.LagNanoseconds).Round(time.Second).String()
	}
	return "up"
}

// GroupProblemShards returns the shards that have a problem, grouped by its explanation. The
// groups of unavailable shards come first.
func (cluster *ClusterStatus) GroupProblemShards() (groups [][]*ShardStatus) {
	for _, isAvailable := range []bool{false, true} {
		indexes := map[string]int{}
		for _, shard := range cluster.Shards {
			if shard.Explanation == "" || shard.IsAvailable != isAvailable {
				continue
			}
			if _, found := indexes[shard.Explanation]; !found {
				indexes[shard.Explanation], groups = len(groups), append(groups, nil)
			}
			groups[indexes[shard.Explanation]] = append(groups[indexes[shard.Explanation]], shard)
		}
	}
	return groups
}

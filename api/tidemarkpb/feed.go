package tidemarkpb

import (
	"cmp"
	"fmt"
	"time"
)

// MaxPartitionCount limits ListPartitionsRequest.Count.
const MaxPartitionCount = 10_000

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *WatchRequest) Validate() *Error {
	failure := cmp.Or(request.Span.Validate("span"), validateTimestamp("from_timestamp", request.FromTimestamp),
		validateTimestamp("until_timestamp", request.UntilTimestamp))
	if failure == nil && request.UntilTimestamp != 0 && request.UntilTimestamp < request.FromTimestamp {
		return NewInvalidError("until_timestamp %d is below the feed's start %d", request.UntilTimestamp, request.FromTimestamp)
	}
	return failure
}

// Validate returns an INVALID_ARGUMENT error if the request breaks a limit, or nil.
func (request *ListPartitionsRequest) Validate() *Error {
	if request.Count == 0 || request.Count > MaxPartitionCount {
		return NewInvalidError("count is %d, expected 1 to %d", request.Count, MaxPartitionCount)
	}
	return request.Span.Validate("span")
}

// DescribeFeeds returns the number of change feeds and their highest lag, or "" if there is none.
func (cluster *ClusterStatus) DescribeFeeds() string {
	var count uint32
	var lag time.Duration
	for _, node := range cluster.Nodes {
		count, lag = count+node.FeedCount, max(lag, time.Duration(node.FeedLagNanoseconds))
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("%d, at most %.1f s behind", count, lag.Seconds())
}

package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// A retry that reaches the new leader by chance succeeds without returning a route.
func TestSuccessfulRetryEndsTheSearchForALeader(t *testing.T) {
	const now = time.Second
	searches, route, first, second := leaderSearches{}, &pb.Route{Shard: &pb.ShardDescriptor{Id: 2}}, &call{}, &call{}
	first.retry.SelectNode(route, nil)
	second.retry.SelectNode(route, nil)
	require.Equal(t, now, searches.reserveRetry(first, now))
	require.Greater(t, searches.reserveRetry(second, now), now)
	searches.recordRecovery(route)
	require.Equal(t, now, searches.reserveRetry(second, now))
	searches.recordFailures([]*call{first}, now)
	require.Greater(t, searches.reserveRetry(first, now), now)
}

func TestRetriesOfManySearchesHaveABoundedRate(t *testing.T) {
	const shardCount, duration = 9000, 10 * time.Second
	searches, calls, retryCount := leaderSearches{}, make([]call, shardCount), 0
	for index := range calls {
		calls[index].retry.SelectNode(&pb.Route{Shard: &pb.ShardDescriptor{Id: uint64(index)}}, nil)
	}
	for now := time.Duration(0); now < duration; now += 50 * time.Millisecond {
		var failedCalls []*call
		for index := range calls {
			if searches.reserveRetry(&calls[index], now) == now {
				failedCalls = append(failedCalls, &calls[index])
			}
		}
		searches.recordFailures(failedCalls, now)
		retryCount += len(failedCalls)
	}
	require.Less(t, float64(retryCount)/duration.Seconds(), 6000.0)
}

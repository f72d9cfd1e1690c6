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

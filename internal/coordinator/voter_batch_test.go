package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

func TestConcurrentCutoffsOfIdleShardsShareOneCallPerNode(t *testing.T) {
	cluster := startCluster(t, 1, "g", "p")
	gateway, _ := cluster.findLeader("a")
	commit := cluster.requireSuccess(gateway, newPuts("a", "h", "q")).Write.CommitTimestamp
	cluster.requireSuccess(gateway, newCutoffRequest("a", "z")) // The gateway learns the rejoin checksums.
	cluster.world.RunFor(time.Second)
	previousCallCount := gateway.Endpoint.GetStats().CallCount
	var waiters []func() *pb.Response
	for range 10 {
		waiters = append(waiters, cluster.startRequest(gateway, newCutoffRequest("a", "z")))
	}
	for _, waitForCutoff := range waiters {
		require.GreaterOrEqual(t, waitForCutoff().GetTimestamp.GetTimestamp(), commit)
	}
	require.EqualValues(t, len(cluster.nodes), gateway.Endpoint.GetStats().CallCount-previousCallCount)
}

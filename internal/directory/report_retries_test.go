package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
)

// A new service redirects reports until its first write has committed.
func TestRetriesOfReportsReachAStartingServiceAtABoundedRate(t *testing.T) {
	for _, nodeCount := range []int{30, 300} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) { require.Less(t, measureRetryRate(t, nodeCount), 1500.0) })
	}
}

// measureRetryRate returns the calls per second at the directory's voters, while they elect a leader slowly.
func measureRetryRate(t *testing.T, nodeCount int) float64 {
	const duration = 2 * time.Second
	fleet := newFleet(t, nodeCount)
	previous := fleet.getDirectoryLeader()
	voters := slices.DeleteFunc(fleet.listLiveNodes(), func(node *testNode) bool {
		return node == previous || previous.Directory.GetSeed().Route.Shard.FindReplica(node.id) == nil
	})
	countCalls := func() (count uint64) {
		for _, voter := range voters {
			count += voter.Endpoint.GetStats().ServedCount
		}
		return count
	}
	for _, voter := range voters {
		voter.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: duration / 2, Max: duration / 2})
	}
	initialCount := countCalls()
	fleet.killNodes(previous)
	fleet.world.RunFor(duration)
	rate := float64(countCalls()-initialCount) / duration.Seconds()
	t.Logf("%.0f calls per second", rate)
	return rate
}

package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentWritesLeaveADeposedLeader(t *testing.T) {
	measureDelayAfterElection := func(callCount int) (delay time.Duration) {
		runInVirtualTime(t, func(t *testing.T) {
			cluster := startVirtualCluster(t, acknowledgeWrite)
			client := cluster.dial(t, Options{})
			require.NoError(t, <-startPut(t.Context(), client))
			cluster.mutex.Lock()
			cluster.deposedNode, cluster.leader = 1, 0
			cluster.mutex.Unlock()
			var results []<-chan error
			for range callCount {
				results = append(results, startPut(t.Context(), client))
			}
			time.Sleep(3 * time.Second)
			cluster.electLeader(3)
			electionTime := time.Now()
			for _, result := range results {
				if err := <-result; err != nil { // It has waited for its timeout.
					require.ErrorIs(t, err, ErrUnavailable)
				}
			}
			delay = time.Since(electionTime)
		})
		return delay
	}
	require.Less(t, measureDelayAfterElection(1), 2*time.Second)
	require.Less(t, measureDelayAfterElection(50), 2*time.Second)
}

package directory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory"
)

func TestLeadershipsOfAFailedNodeAreDividedEvenly(t *testing.T) {
	for failedIndex := range 5 {
		t.Run(fmt.Sprint("node ", failedIndex+1), func(t *testing.T) {
			cluster := newTestCluster(t, 5, directory.Tuning{})
			cluster.preSplit(20)
			cluster.world.RunFor(20 * time.Second)
			failed := cluster.nodes[failedIndex]
			failedCount := failed.countLeaderships()
			require.GreaterOrEqual(t, failedCount, 3)
			cluster.killNodes(failed)
			var gains []int
			for _, survivor := range cluster.listLiveNodes() {
				gains = append(gains, -survivor.countLeaderships())
			}
			cluster.world.RunFor(100 * time.Millisecond)
			for index, survivor := range cluster.listLiveNodes() {
				gains[index] += survivor.countLeaderships()
			}
			require.Equal(t, (failedCount+1)/2, slices.Max(gains), "node %d led %d shards; the others gained %v", failed.id, failedCount, gains)
		})
	}
}

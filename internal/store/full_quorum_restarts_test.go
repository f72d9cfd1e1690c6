package store

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// startClusterOnFullDisks returns five nodes of 64 MiB, each with 2 MiB of free disk space.
func startClusterOnFullDisks(t *testing.T) *testCluster {
	cluster := startTestClusterWithMemory(t, 5, 64<<20)
	cluster.restartWithHistory(time.Hour)
	cluster.put("key", "value")
	cluster.world.RunFor(5 * time.Second)
	for _, node := range cluster.nodes {
		cluster.fillDisk(node, 2<<20)
	}
	cluster.world.RunFor(time.Second)
	return cluster
}

// tryRestartsOfAllNodes kills and starts all nodes once a second, restartCount times. It returns the first error of a start.
func (cluster *testCluster) tryRestartsOfAllNodes(restartCount int) error {
	for index := range restartCount {
		for _, node := range cluster.nodes {
			node.kill()
		}
		for _, node := range cluster.nodes {
			if err := cluster.tryStartNode(node); err != nil {
				return fmt.Errorf("restart %d of node %d: %w", index+1, node.id, err)
			}
		}
		cluster.world.RunFor(time.Second)
	}
	return nil
}

// With all disks full, the nodes log purges until one is refused. The log then keeps the segment of each start.
func TestFullQuorumRestartsAfterLargePurges(t *testing.T) {
	const spanCount, restartCount = 10, 100
	require.NoError(t, startClusterOnFullDisks(t).tryRestartsOfAllNodes(restartCount), "without purges")

	cluster, key, random := startClusterOnFullDisks(t), make([]byte, 300), rand.NewChaCha8([32]byte{1})
	refusal := cluster.writeUntilRefused(1000, func(string) *pb.Request {
		request := cluster.makeRangeDelete(keyspan.FromKey([]byte("a")))
		for range spanCount {
			_, _ = random.Read(key)
			request.Write.RangeDeletes = append(request.Write.RangeDeletes, pb.NewSpan(keyspan.FromKey(fmt.Appendf(nil, "row%x", key))))
		}
		return request
	})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_DISK_FULL, refusal.GetCode())
	err := cluster.tryRestartsOfAllNodes(restartCount)
	if err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	assert.NoError(knownbug.ExpectFailure(t, "restarts-exhaust-ballast"), err)
}

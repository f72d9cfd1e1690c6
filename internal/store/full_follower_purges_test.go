package store

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// The follower logs more purges than it can flush, so the log keeps the segment of each start.
func TestFullFollowerRestartsAfterManyPurges(t *testing.T) {
	const purgeCount, restartCount = 10000, 500
	cluster := startFullCluster(t, func(*testCluster) []*testNode { return nil })
	full := cluster.listFollowers()[0]
	cluster.writeFiller(full, 0)
	cluster.world.RunFor(time.Second)
	for _, node := range cluster.nodes {
		node.store.Scheduler.Budgets.TombstoneBytes, node.store.Scheduler.Budgets.MaxTombstoneBytes = 0, 0
	}
	for index := range purgeCount {
		request := cluster.makeRangeDelete(keyspan.FromKey(fmt.Appendf(nil, "tenant-%0200d", index)))
		require.NotNil(t, cluster.sendRequest(cluster.waitForLeader(), request, time.Second).GetWrite(), "purge %d", index)
	}
	var err error
	for index := 0; index < restartCount && err == nil; index++ {
		full.kill()
		if err = cluster.tryStartNode(full); err == nil {
			cluster.world.RunFor(800 * time.Millisecond)
		}
	}
	if err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	assert.NoError(knownbug.ExpectFailure(t, "purges-and-restarts-exhaust-ballast"), err)
}

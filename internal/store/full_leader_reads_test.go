package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

// Two followers refuse range deletes but still log entries, so any other leader could commit the read's timestamp.
func TestFullLeaderHandsOverForAReadThatOthersCanServe(t *testing.T) {
	const fullBytes, nearlyFullBytes = 100 << 10, 600 << 10
	for _, leaderFreeBytes := range []int64{nearlyFullBytes, fullBytes} {
		cluster := startTestCluster(t, 5)
		cluster.restartWithHistory(time.Hour)
		cluster.put("key", "value")
		cluster.world.RunFor(5 * time.Second)
		leader := cluster.waitForLeader()
		for _, node := range cluster.listFollowers()[:2] {
			cluster.fillDisk(node, nearlyFullBytes)
		}
		cluster.world.RunFor(3 * time.Second)
		cluster.fillDisk(leader, leaderFreeBytes)
		cluster.world.RunFor(3 * time.Second)
		var isServed bool
		for range 3 {
			leader = cluster.waitForLeader()
			get := makeGet("key", uint64(leader.store.options.Clock.GetPhysicalTime()))
			isServed = cluster.sendRequest(leader, get, 5*time.Second).GetGet() != nil
		}
		if leaderFreeBytes == nearlyFullBytes {
			require.True(t, isServed)
		} else {
			assert.True(knownbug.ExpectFailure(t, "full-leader-blocks-scans"), isServed)
		}
	}
}

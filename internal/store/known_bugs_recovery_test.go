package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCorruptChildOfAGivenUpSplitIsRemoved(t *testing.T) {
	const childID = testShardID + 1
	for name, isCorrupt := range map[string]bool{"intact": false, "corrupt": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			absent, recovered := cluster.recoverWithout(func() {
				cluster.putRows("given-up", 3)
				cluster.splitShard("m", childID)
				cluster.put("tenant", "value of the child")
				cluster.world.RunFor(time.Second)
				for _, node := range cluster.nodes {
					if _, hasChild := node.findReplica(childID); hasChild {
						node.process.Post(node.store.shardsByID[childID].replica.RequestCheckpoint)
					}
				}
			})
			absent.kill()
			if isCorrupt {
				path := slices.Max(absent.listTables()) // The child's checkpoint wrote the last table.
				require.True(t, absent.fileSystem.Corrupt(path, int64(len(absent.fileSystem.ReadFile(path))-1)))
			}
			cluster.startNode(absent)
			require.NoError(t, absent.store.shardsByID[testShardID].corruption)
			require.Equal(t, isCorrupt, absent.store.shardsByID[childID].corruption != nil)
			cluster.connectGroups(cluster.nodes)
			cluster.world.RunFor(5 * time.Second)
			absent.process.Post(func() { absent.store.ObserveDescriptor(recovered[0].getDescriptor(testShardID)) })
			cluster.world.RunFor(30 * time.Second)
			assert.False(t, absent.store.HasShardFiles(childID), "whether the node has the child")
			assert.True(t, absent.isVerified(), "whether the parent is rebuilt")
			assert.Len(t, absent.store.ListGivenUpWrites(), 2)
		})
	}
}

// The child has stopped as after a recovery of its own, and gets no snapshot, because one of its parent has given up the split.
func TestGivenUpChildThatAwaitsASnapshotIsRemoved(t *testing.T) {
	const childID = testShardID + 1
	cluster := startTestCluster(t, 5)
	absent, recovered := cluster.recoverWithout(func() {
		cluster.putRows("given-up", 3)
		cluster.splitShard("m", childID)
	})
	absent.process.Post(func() { absent.store.stopUntilSnapshot(absent.store.shardsByID[childID].replica, errGivenUp) })
	cluster.world.RunFor(time.Second)
	cluster.connectGroups(cluster.nodes)
	cluster.world.RunFor(5 * time.Second)
	require.False(t, absent.store.HasShardFiles(childID))
	require.True(t, absent.isVerified())
	require.Equal(t, recovered[0].getDescriptor(testShardID).GetEpoch(), absent.getDescriptor(testShardID).GetEpoch())
}

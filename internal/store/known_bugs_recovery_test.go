package store

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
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
			var expectation assert.TestingT = t
			if isCorrupt {
				path := slices.Max(absent.listTables()) // The child's checkpoint wrote the last table.
				require.True(t, absent.fileSystem.Corrupt(path, int64(len(absent.fileSystem.ReadFile(path))-1)))
				expectation = knownbug.ExpectFailure(t, "corrupt-child-remains")
			}
			cluster.startNode(absent)
			require.NoError(t, absent.store.shardsByID[testShardID].corruption)
			require.Equal(t, isCorrupt, absent.store.shardsByID[childID].corruption != nil)
			cluster.connectGroups(cluster.nodes)
			cluster.world.RunFor(5 * time.Second)
			absent.process.Post(func() { absent.store.ObserveDescriptor(recovered[0].getDescriptor(testShardID)) })
			cluster.world.RunFor(30 * time.Second)
			assert.False(expectation, absent.store.HasShardFiles(childID), "whether the node has the child")
			assert.True(expectation, absent.isVerified(), "whether the parent is rebuilt")
		})
	}
}

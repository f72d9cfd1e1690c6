package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubFindsATableThatWasRemovedOrReplaced(t *testing.T) {
	for name, isReplaced := range map[string]bool{"removed": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestClusterWithMemory(t, 5, 128<<20)
			cluster.put("key", makeIncompressibleValue(256<<10))
			cluster.world.RunFor(40 * time.Second) // The erasure deadline flushes the row.
			damaged, peer := cluster.listFollowers()[0], cluster.listFollowers()[1]
			damaged.store.Scrubber.SetPeriod(time.Second)
			cluster.world.RunFor(5 * time.Second)
			require.Zero(t, damaged.store.GetStats().CorruptReplicas)

			removeFiles(".table")(damaged)
			if isReplaced {
				for _, name := range peer.listFiles(".table") {
					damaged.writeFile(t, name, peer.fileSystem.ReadFile(name))
				}
			}
			cluster.waitUntil("the rebuild", 10*time.Second, func() bool { return damaged.store.GetStats().InstalledSnapshots == 1 })
		})
	}
}

func TestRunningNodeWritesARemovedManifestAgain(t *testing.T) {
	cluster := startTestCluster(t, 5)
	node := cluster.nodes[0]
	removeFiles("MANIFEST")(node)
	cluster.world.RunFor(3 * time.Second)
	node.kill()
	cluster.startNode(node)
	require.Zero(t, node.store.GetStats().CorruptReplicas)
}

func TestTablesSurviveTheLossOfEveryManifest(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	cluster.world.RunFor(time.Second)
	manifests := map[*testNode][]byte{}
	for _, node := range cluster.nodes {
		node.kill()
		manifests[node] = node.fileSystem.ReadFile(testManifestPath)
		removeFiles("MANIFEST")(node)
	}
	for range 2 {
		cluster.startNodes()
		cluster.world.RunFor(5 * time.Second)
		for _, node := range cluster.nodes {
			require.Zero(t, node.store.engine.GetErasedThrough(), "the kept tables may hold any version")
			node.kill()
		}
	}
	for _, node := range cluster.nodes {
		node.writeFile(t, testManifestPath, manifests[node])
	}
	cluster.startNodes()
	cluster.recoverShard()
	require.NotEmpty(t, cluster.get("row000"))
}

func TestTablesOfALostManifestAreRemovedAfterTheRepair(t *testing.T) {
	cluster := startTestCluster(t, 5)
	cluster.fillShard()
	node := cluster.listFollowers()[0]
	node.kill()
	oldPaths := append(node.listFiles(".table"), testManifestPath+".damaged")
	corruptFiles("MANIFEST")(node)
	cluster.startNode(node)
	require.Subset(t, node.fileSystem.ListFiles(), oldPaths)
	cluster.put("second", "value")
	cluster.waitUntil("the removal", 10*time.Second, func() bool { return !node.store.engine.HasKeptFiles() })
	require.True(t, node.isVerified())
	for _, path := range oldPaths {
		require.NotContains(t, node.fileSystem.ListFiles(), path)
	}
}

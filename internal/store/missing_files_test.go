package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestScrubFindsATableThatWasRemovedOrReplaced(t *testing.T) {
	for name, isReplaced := range map[string]bool{"removed": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestClusterWithMemory(t, 5, 128<<20)
			cluster.put("key", makeIncompressibleValue(256<<10))
			cluster.world.RunFor(40 * time.Second) // The erasure deadline flushes the row.
			damaged, peer := cluster.listFollowers()[0], cluster.listFollowers()[1]
			damaged.store.options.Budgets.ScrubPeriod, damaged.store.maintenance.scrub.nextTime = time.Second, 0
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
	for _, node := range cluster.nodes {
		node.kill()
		removeFiles("MANIFEST")(node)
	}
	countTables := func() (count int) {
		for _, node := range cluster.nodes {
			count += len(node.listFiles(".table"))
		}
		return count
	}
	require.Positive(t, countTables())
	cluster.startNodes()
	assert.Positive(knownbug.ExpectFailure(t, "sole-node-manifest"), countTables())
}

package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestRefusedStartWithAStaleManifestRemovesNoTable(t *testing.T) {
	for name, selectContents := range map[string]func(previous, current string) string{
		"old copy":  func(previous, _ string) string { return previous },
		"truncated": func(_, current string) string { return current[:len(current)/2] },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, node := startSoleVoter(t)
			previous := readAllFiles(node.fileSystem)[testManifestPath]
			cluster.fillShard()
			node.kill()
			current, tables := readAllFiles(node.fileSystem)[testManifestPath], node.listFiles(".table")
			node.writeFile(t, testManifestPath, []byte(selectContents(previous, current)))
			for range 2 {
				require.ErrorContains(t, cluster.tryStartNode(node), testAcceptancePath)
				node.kill()
				require.Equal(t, tables, node.listFiles(".table"))
			}
			node.writeFile(t, testManifestPath, []byte(current))
			cluster.startNode(node)
			cluster.requireLoggedWrites()
		})
	}
}

func TestSuccessfulStartRemovesUnreferencedTables(t *testing.T) {
	const unreferencedPath = "/data/tables/00999999.table"
	cluster, node := startSoleVoter(t)
	node.kill()
	node.writeFile(t, unreferencedPath, []byte("unfinished"))
	cluster.startNode(node)
	require.NotContains(t, node.listFiles(".table"), unreferencedPath)
}

func TestSoleVoterServesItsShardAfterAnAcceptedLoss(t *testing.T) {
	cluster, node := startSoleVoter(t)
	node.kill()
	node.removeAndSave(t, node.listFiles(".table")...)
	node.writeFile(t, testAcceptancePath, nil)
	cluster.startNode(node)
	cluster.recoverShard()
	cluster.world.RunFor(time.Minute)
	response := cluster.sendRequest(node, cluster.makePut("key", "value"), 5*time.Second)
	assert.NotNil(knownbug.ExpectFailure(t, "accepted-loss-dead-shard"), response.GetWrite())
}

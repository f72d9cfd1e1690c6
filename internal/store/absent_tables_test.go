package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestFileThatIsAbsentOnThreeNodesForOneStartLosesNoWrite(t *testing.T) {
	for _, suffix := range []string{".table", "MANIFEST"} {
		t.Run(suffix, func(t *testing.T) {
			cluster := startTestCluster(t, 5)
			var restorers []func()
			for _, node := range cluster.acknowledgeOnThreeNodes() {
				restorers = append(restorers, node.removeAndSave(t, node.listFiles(suffix)...))
			}
			cluster.startNodes()
			cluster.world.RunFor(10 * time.Second)
			for _, node := range cluster.nodes {
				node.kill()
			}
			for _, restoreFiles := range restorers {
				restoreFiles()
			}
			cluster.startNodes()
			cluster.recoverShard()
			var expectation assert.TestingT = t
			if suffix == "MANIFEST" {
				expectation = knownbug.ExpectFailure(t, "absent-file-erases-log")
			}
			assert.Equal(expectation, "acknowledged", cluster.get("first"))
		})
	}
}

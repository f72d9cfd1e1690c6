package cli

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestImportThatIsRefusedAtItsSecondHoldReleasesTheFirst(t *testing.T) {
	t.Parallel()
	cluster := startTenantCluster(t, "read,write,range-delete,hold", "a/", "other/")
	cluster.requireExit(exitSuccess, "hold", "create", "--prefix", "a/", "--name", "case")
	cluster.putRow("a/1", "value")
	cluster.putRow("other/1", "value")
	heldPath, unheldPath := cluster.exportPrefix("a/"), cluster.exportPrefix("other/")
	batchPath := writeTestFile(t, `{"op": "delete_range", "prefix": "a/"}`+"\n"+`{"op": "delete_range", "prefix": "other/"}`+"\n")
	cluster.requireExit(exitSuccess, "batch", batchPath, "--name", "mistake")
	cluster.expireHistory()
	cluster.requireExit(exitInvalidInput, "import", heldPath, unheldPath, "--undo", "mistake", "--user", "app")
	assert.NotContains(t, cluster.requireExit(exitSuccess, "hold", "list").stdout, "undo-")
}

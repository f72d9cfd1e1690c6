package directory_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestNodeRollsBackAfterAFailedFinalization(t *testing.T) {
	cluster := newUpgradedCluster(t)
	cluster.nodes[3].disk.SetInjector(func(_ memfs.Operation, path string) error {
		if strings.Contains(path, directory.VersionFileName) {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NotNil(t, cluster.finalizeUpgrade())
	cluster.world.RunFor(time.Minute)
	require.EqualValues(t, oldVersion, cluster.getDirectoryLeader().Directory.GetClusterVersion())
	assert.NoError(knownbug.ExpectFailure(t, "failed-finalization-blocks-rollback"), cluster.restartWithVersion(cluster.nodes[1], oldVersion))
}

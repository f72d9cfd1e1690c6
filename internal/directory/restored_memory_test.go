package directory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory"
)

// A simulated process cannot be copied, so the test restores only the part of its memory that dates its reports.
func TestServiceAcceptsTheReportsOfAMachineRestoredWithItsMemory(t *testing.T) {
	cluster := newTestCluster(t, 5, directory.Tuning{})
	cluster.waitUntilSettled()
	leader := cluster.getDirectoryLeader()
	restored := cluster.nodes[int(leader.id)%len(cluster.nodes)]
	waitForLaterEpoch := func() {
		previous := leader.Directory.GetReportedErasureEpoch(restored.id)
		cluster.waitUntil("a later epoch", time.Minute, func() bool { return leader.Directory.GetReportedErasureEpoch(restored.id) > previous+1 })
	}
	waitForLaterEpoch()
	restoreState := restored.Directory.SaveErasureState()
	for range 2 {
		waitForLaterEpoch()
		restoreState()
		waitForLaterEpoch()
		require.Nil(t, cluster.run(restored, func(local *directory.Directory, done func(*pb.Error)) { local.Sync(done) }))
	}
}

package cli

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// "backup create" and "backup restore" wait in waitForBackupStatus, with a client that stops at a successor.
func TestWaitForBackupStatusEndsAtASuccessor(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	db, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints(), StopsAtSuccessor: true})
	require.NoError(t, err)
	defer db.Close()
	cutPower(runner, cluster, cluster.Nodes[:2]...)
	runRecovery(runner)
	require.Eventually(t, func() bool {
		_, err := db.GetBackupStatus(t.Context())
		return getExitCode(err) == exitOutcomeUnknown
	}, time.Minute, 100*time.Millisecond)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err = (&app{stderr: io.Discard}).waitForBackupStatus(ctx, db, func(*pb.BackupStatus) bool { return false })
	assert.ErrorIs(t, err, client.ErrClusterReplaced)
}

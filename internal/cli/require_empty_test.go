package cli

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestRequireEmptyReportsAFailedRead(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	cluster.requireExit(exitSuccess, "role", "grant", "purger", "range-delete", "--prefix", "chat/")
	cluster.requireExit(exitSuccess, "role", "assign", "purger", "app")
	cluster.waitForRoles("assign", http.StatusOK)
	purger := &app{
		stdout: io.Discard, endpoints: cluster.GetEndpoints(), certsDirectory: cluster.certsDirectory, user: "app",
		timeout: time.Minute, cutoffTimeout: time.Minute,
	}
	purge := &pb.Purge{Spans: []*pb.Span{pb.NewSpan(keyspan.FromPrefix([]byte("chat/")))}, State: pb.PurgeState_PURGE_STATE_ERASED}
	err := purger.printPurge(t.Context(), purge, true)
	for _, cleanup := range purger.cleanups {
		cleanup()
	}
	require.Equal(t, exitPermissionDenied, getExitCode(err), err)
}

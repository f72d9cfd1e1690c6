package server_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// The watermark of a new cluster is zero, as it is after a node has reported a damaged table.
func TestErasureLagIsExportedWithoutAWatermark(t *testing.T) {
	t.Parallel()
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	require.Contains(t, waitForPage(t, node, "/metrics", http.StatusOK, "tidemark_erasure_deadline_seconds"), "\ntidemark_erasure_lag_seconds ")
}

package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestNodeReportsThatItIsIsolated(t *testing.T) {
	t.Parallel()
	for name, survivorIndex := range map[string]int{"voter": 0, "spare node": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := localtest.StartCluster(t, local.Options{NodeCount: 4})
			connection, err := nodes.Nodes[survivorIndex].Dial()
			require.NoError(t, err)
			defer func() { _ = connection.Close() }()
			waitForIsolation := func(expected bool) {
				require.EventuallyWithT(t, func(collect *assert.CollectT) {
					routes, err := pb.NewKeyValueClient(connection).GetRoutes(t.Context(), &pb.GetRoutesRequest{})
					require.NoError(collect, err)
					require.Equal(collect, expected, routes.IsIsolated)
				}, 2*time.Minute, 100*time.Millisecond)
			}
			waitForIsolation(false)
			for index, node := range nodes.Nodes {
				if index != survivorIndex {
					require.NoError(t, node.Kill())
				}
			}
			waitForIsolation(true)
		})
	}
}

package cli

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/tuple"
)

func TestTopNamesTheBusiestTenantAndChannel(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	for _, flag := range []string{"--depth=5", "--limit=0", "--duration=1h", "--separator=ab"} {
		runner.requireExit(exitInvalidInput, "top", flag)
	}
	store, err := client.Dial(t.Context(), client.Options{Endpoints: cluster.GetEndpoints()})
	require.NoError(t, err)
	defer store.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	sender.Go(func() {
		for sequence := 0; ctx.Err() == nil; sequence++ {
			_, _ = store.Put(ctx, tuple.MustPack(12, "general", sequence), nil)
		}
	})
	require.NoError(t, cluster.Nodes[2].Kill())
	type topRecord struct {
		Prefixes       []prefixRecord `json:"prefixes"`
		MissingNodeIDs []uint32       `json:"missing_node_ids"`
	}
	var actual topRecord
	require.Eventually(t, func() bool {
		actual = runJSON[topRecord](runner, "top", "--duration=200ms", "--hex")
		return len(actual.Prefixes) > 0
	}, purgeTestTimeout, time.Millisecond)
	require.Len(t, actual.Prefixes, 2)
	require.Equal(t, [2]string{"150c", "150c0267656e6572616c00"}, [2]string{actual.Prefixes[0].Prefix, actual.Prefixes[1].Prefix})
	require.Positive(t, actual.Prefixes[1].WriteRate)
	require.Contains(t, actual.MissingNodeIDs, uint32(cluster.Nodes[2].ID))
}

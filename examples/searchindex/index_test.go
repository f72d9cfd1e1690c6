package searchindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestMain(m *testing.M) { localtest.RunMain(m, cli.Run) }

func TestIndexFollowsEditsDeletesAndPurges(t *testing.T) {
	nodes := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: [][]byte{[]byte("acme/general/3")}})
	cluster, err := client.Dial(t.Context(), client.Options{Endpoints: nodes.GetEndpoints()})
	require.NoError(t, err)
	defer cluster.Close()
	getCommit := func(result client.WriteResult, err error) client.Timestamp {
		require.NoError(t, err)
		return result.CommitTimestamp
	}
	putRow := func(key, text string) client.Timestamp {
		return getCommit(cluster.Put(t.Context(), []byte(key), []byte(text)))
	}
	var index Index
	requireKeys := func(timestamp client.Timestamp, expected ...string) {
		var actual []string
		require.Eventually(t, func() bool {
			var indexed client.Timestamp
			actual, indexed = index.SearchWord("merger")
			return indexed >= timestamp
		}, time.Minute, 10*time.Millisecond)
		require.Equal(t, expected, actual)
	}

	scanned := putRow("acme/general/1", "the merger is secret")
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- index.FollowSpan(ctx, cluster, client.NewPrefixSpan([]byte("acme/"))) }()
	requireKeys(scanned, "acme/general/1")

	putRow("acme/random/1", "merger lunch")
	putRow("acme/random/2", "merger party")
	putRow("acme/random/3", "merger rumor")
	putRow("acme/random/1", "lunch")
	requireKeys(getCommit(cluster.Delete(t.Context(), []byte("acme/random/2"))), "acme/general/1", "acme/random/3")

	// The purge crosses two shards. A message that follows its cutoff survives it.
	var purge client.Batch
	purge.DeleteRange(client.NewPrefixSpan([]byte("acme/general/")))
	purge.SetCutoff(putRow("acme/general/4", "merger terms"))
	putRow("acme/general/5", "merger announced")
	requireKeys(getCommit(cluster.Write(t.Context(), &purge)), "acme/general/5", "acme/random/3")

	cancel()
	require.ErrorIs(t, <-ended, context.Canceled)
}

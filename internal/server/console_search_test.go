package server_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

func TestConsoleFindsNoReceiptForANameThatNeverRan(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	node := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=1s", "--erasure-deadline=3s"}}).Nodes[0]
	page.openURL(node.GetURL())
	page.waitForText("#purges", "No purge has a receipt")
	purgeID := commitRetentionPurge(t, pb.NewKeyValueClient(dialNode(t, node)), "everything", keyspan.Span{})
	page.searchPurges("everything ", purgeID, "purged rows erased")
	page.waitForText("#unidentified[hidden]", "No purge has")
	for _, query := range []string{"acme/", `prefix "acme"`, "12,general"} {
		require.NotContains(t, page.searchPurges("ticket-17", "no purge has this name"), purgeID)
		page.waitForText("#unidentified[hidden]", "No purge has")
		page.searchPurges(query, purgeID)
		page.waitForText("#unidentified:not([hidden])", "No purge has this name or ID")
	}
}

func TestConsoleFindsAPurgeBehindAPageOfWiderOnes(t *testing.T) {
	t.Parallel()
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	client := pb.NewKeyValueClient(dialNode(t, node))
	purgeID := commitRetentionPurge(t, client, "", keyspan.FromPrefix([]byte("acme/")))
	for range 150 {
		commitRetentionPurge(t, client, "", keyspan.Span{})
	}
	lastID := commitRetentionPurge(t, client, "last", keyspan.Span{})
	searchIDs := func(query string) (purgeIDs []string) {
		response, err := http.Get(node.GetURL() + "/console/purges?query=" + query)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		var result struct{ Rows []struct{ ID string } }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		for _, row := range result.Rows {
			purgeIDs = append(purgeIDs, row.ID)
		}
		return purgeIDs
	}
	require.Equal(t, []string{lastID}, searchIDs("last"))
	require.Equal(t, []string{purgeID}, searchIDs("acme"))
}

package server_test

import (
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

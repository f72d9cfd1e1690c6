package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/tuple"
)

func (page *browserPage) searchPurges(query string, patterns ...string) string {
	page.t.Helper()
	page.evaluateScript(fmt.Sprintf(`document.querySelector("#query").value = %q; document.querySelector("button").click()`, query))
	return page.waitForText("#search table", patterns...)
}

// createHoldAndSeal repeats each request, as UNAVAILABLE asks.
func createHoldAndSeal(t *testing.T, purges pb.PurgesClient, name string, held, sealed keyspan.Span) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := purges.CreateHold(t.Context(), &pb.CreateHoldRequest{Name: name, Span: pb.NewSpan(held)})
		require.NoError(collect, err)
		_, err = purges.CreateSeal(t.Context(), &pb.SealRequest{Span: pb.NewSpan(sealed)})
		require.NoError(collect, err)
	}, browserTimeout, 100*time.Millisecond)
}

func TestConsoleSaysWhichListsItCannotRead(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3, Settings: []string{"--zone=only"}})
	span := keyspan.FromPrefix([]byte("tenant/"))
	createHoldAndSeal(t, pb.NewPurgesClient(dialNode(t, cluster.Nodes[0])), "audit", span, span)
	page.openURL(cluster.Nodes[0].GetURL())
	page.waitForText("#holds:not([hidden])", "audit")
	page.waitForText("#seals:not([hidden])", "tenant/")
	page.waitForText("#overdue[hidden]", "Overdue")
	page.waitForText("#warnings:not([hidden])", `zone "only" holds the majority`)

	require.NoError(t, cluster.Nodes[1].Kill())
	require.NoError(t, cluster.Nodes[2].Kill())
	for range 2 { // The second round follows a reload.
		require.NotContains(t, page.waitForText("#holds:not([hidden])", "Holds cannot be listed"), "audit")
		require.NotContains(t, page.waitForText("#seals:not([hidden])", "Seals cannot be listed"), "tenant/")
		page.waitForText("#overdue:not([hidden])", "Purges cannot be listed")
		page.openURL(cluster.Nodes[0].GetURL())
	}
	page.waitForText("#totals", "Stored, nodes that answer")
	page.searchPurges("tenant/", "The search failed. The directory")
}

func TestConsoleShowsDistantSealsAndFindsPurgesAsItPrintsThem(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	var splitKeys [][]byte
	for index := range 140 {
		splitKeys = append(splitKeys, tuple.MustPack(index))
	}
	node := localtest.StartCluster(t, local.Options{NodeCount: 1, SplitKeys: splitKeys}).Nodes[0]
	start, end := tuple.GetSpan(tuple.MustPack(1390))
	span, client := keyspan.Span{Start: start, End: end}, pb.NewKeyValueClient(dialNode(t, node))
	createHoldAndSeal(t, pb.NewPurgesClient(dialNode(t, node)), "audit", span, span)
	purgeID := commitRetentionPurge(t, client, "", span)
	for range 10 {
		commitRetentionPurge(t, client, "", keyspan.FromPrefix([]byte("other/")))
	}

	page.openURL(node.GetURL())
	page.waitForText("#seals:not([hidden])", `tuple \(1390\)`)
	page.waitForText("#purges", "Only 10 are shown")
	require.Equal(t, "bidi-override", page.evaluateScript(`getComputedStyle(document.querySelector("#seals td.key > div")).unicodeBidi`))
	page.searchPurges(purgeID, purgeID)
	for _, query := range []string{" " + strings.ToUpper(purgeID), "tuple (1390)", "(1390)"} {
		page.searchPurges("absent", "No receipt matches")
		page.searchPurges(query, purgeID)
	}
}

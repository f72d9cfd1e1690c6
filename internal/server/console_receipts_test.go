package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// runCommand repeats a command until it succeeds, and returns its output.
func runCommand(t *testing.T, node *local.Node, input, command string) (output string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var buffer strings.Builder
		exitCode := cli.Run(append(strings.Fields(command), "--endpoints", node.Address), strings.NewReader(input), &buffer, &buffer)
		output = buffer.String()
		require.Zero(collect, exitCode, output)
	}, browserTimeout, 100*time.Millisecond)
	return output
}

func TestConsoleFollowsAReceiptAsPurgeStatusDoes(t *testing.T) {
	t.Parallel()
	page, repository := startBrowser(t, t.TempDir()), filepath.Join(t.TempDir(), "repository")
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 1, Settings: []string{"--history=5s", "--erasure-deadline=12s"}})
	node, url := cluster.Nodes[0], "file://"+repository
	runCommand(t, node, "", "put a/1 value")
	runCommand(t, node, "", "backup create "+url)
	page.openURL(node.GetURL())
	page.waitForText("#purges", "No purge has a receipt")
	page.searchPurges("recorded", "No receipt matches")

	runCommand(t, node, "", "delete-range --prefix a/ --name recorded --yes")
	page.waitForText("#search .erasure .good", "erased from every disk; the backups may hold the rows until")
	require.Regexp(t, `may hold the rows until .*ledger: recorded`, runCommand(t, node, "", "purge status recorded"))

	require.NoError(t, node.Kill())
	page.waitForText("#search table", "The search failed")
	require.NoError(t, cluster.StartNodes(t.Context(), node))
	page.waitForText("#search table", "erased from every disk")

	runCommand(t, node, "", "backup restore "+url+" --live --prefix a/ --undo recorded --allow-lost-deletes --yes")
	page.waitForText("#search .erasure .warning", "undone")

	require.NoError(t, os.Rename(repository, repository+"-moved"))
	require.NoError(t, os.WriteFile(repository, nil, 0o600))
	runCommand(t, node, `{"op": "delete", "key": "b/1"}`, "batch - --name unrecorded")
	page.searchPurges("unrecorded", `key "b/1"`)
	page.waitForText("#search .erasure .bad", "a restore may return the rows")
	require.Contains(t, runCommand(t, node, "", "purge status unrecorded --output json"), `"ledger_state": "pending"`)
	runCommand(t, node, "", "backup detach "+url)
	page.waitForText("#search .erasure .bad", "is detached and may lack the purge")
}

func TestConsoleNamesSealsAndPolicies(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	for _, command := range []string{
		"seal create --prefix s1/ --name outer", "seal create --prefix s1/sub/ --name inner",
		"seal create --start s2 --end s3 --name left", "seal create --start s3 --end s4 --name right",
		"put r/1 value", "retention set --prefix r/ --keep 1s --yes",
	} {
		runCommand(t, node, "", command)
	}
	page.openURL(node.GetURL())
	page.waitForText("#seals", `outer\s+prefix "s1/"\s+inner\s+prefix "s1/sub/"\s+left\s+prefix "s2"\s+right\s+prefix "s3"`)
	page.waitForText("#purges", "retention policy-")
}

func TestConsoleSearchNamesAnUnavailableDataShard(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, t.TempDir())
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 8, Settings: []string{"--disable-balancing=true"}})
	node := cluster.Nodes[0]
	for _, move := range []string{"--from 1 --to 6", "--from 2 --to 7", "--from 3 --to 8"} {
		runCommand(t, node, "", "shard move 2 "+move)
	}
	runCommand(t, node, "", "put a value")
	for _, stopped := range cluster.Nodes[5:] {
		require.NoError(t, stopped.Kill())
	}
	page.openURL(node.GetURL())
	page.waitForText("#health", "^Unavailable")
	page.searchPurges("ticket-17", "The directory has no such receipt, but a shard that does not answer")
}

package server_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
)

// startPrometheus returns the URL of a server that scrapes target.
func startPrometheus(t *testing.T, target string) string {
	directory := t.TempDir()
	config := fmt.Sprintf("scrape_configs: [{job_name: tidemark, scrape_interval: 2s, static_configs: [{targets: [%q]}]}]", target)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o600))
	log, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer log.Close()
	process := exec.CommandContext(t.Context(), "prometheus",
		"--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	process.Dir, process.Stderr = directory, log
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	var match [][]byte
	require.Eventually(t, func() bool {
		output, _ := os.ReadFile(log.Name())
		match = regexp.MustCompile(`"Listening on".* address=(\S+)\s`).FindSubmatch(output)
		return match != nil
	}, time.Minute, 20*time.Millisecond)
	return "http://" + string(match[1])
}

func TestEveryDashboardQueryReturnsSeries(t *testing.T) {
	t.Parallel()
	skipWithoutPrograms(t, "prometheus", "promtool")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	encoded, err := os.ReadFile("../../packaging/dashboard.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	node := localtest.StartCluster(t, local.Options{NodeCount: 1}).Nodes[0]
	_, err = pb.NewKeyValueClient(dialNode(t, node)).Get(t.Context(), &pb.GetRequest{}) // This creates a series of failures.
	require.Error(t, err)
	server := startPrometheus(t, node.Address)
	for _, panel := range dashboard.Panels {
		query := strings.ReplaceAll(panel.Targets[0].Expr, "$__rate_interval", "5m")
		require.Eventually(t, func() bool {
			output, err := exec.CommandContext(t.Context(), "promtool", "query", "instant", server, query).Output()
			return err == nil && strings.Contains(string(output), "=>")
		}, time.Minute, 200*time.Millisecond, query)
	}
}

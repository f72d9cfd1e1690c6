package benchmarks

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/workload"
)

// BenchmarkWorkloads saturates a new cluster with each variation of the messaging profile, through
// "workload run", whose checker must pass. It ignores -benchtime.
func BenchmarkWorkloads(b *testing.B) {
	for _, variation := range []struct{ name, flags string }{
		{"messaging", ""},
		{"ingest", "--profile=ingest"},
		{"hot-channel", "--hot-channel-share=0.15"},
		{"6-reads-per-write", "--reads-per-write=6"},
		{"all-cross-shard", "--cross-shard-share=1"},
		{"conditional-edits", "--conditional-edits"},
		{"100x-purges", "--rows-per-range-delete=50"},
		{"4KiB-values", "--value-size=4KiB"},
	} {
		b.Run(variation.name, func(b *testing.B) {
			cluster := localtest.StartCluster(b, local.Options{MemoryBytes: 10 << 30, Settings: []string{"--history=30s"}})
			arguments := "workload run --shards=10 --tenants=1000 --seed=7 --warm-up=6s --duration=5s --output=json " + variation.flags
			caller := commandCaller{[]string{"--endpoints=" + cluster.Nodes[0].Address}}
			output, err := caller.runCommand(b.Context(), "", strings.Fields(arguments)...)
			require.NoError(b, err)
			var report workload.Report
			require.NoError(b, json.Unmarshal(output, &report))
			require.Zero(b, report.ErrorCount, report.LastError)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(report.RowsPerSecond, "rows/s")
			b.ReportMetric(report.RowsPerCoreSecond, "rows/core-s")
			b.ReportMetric(report.WriteP99Ms, "write-p99-ms")
			b.ReportMetric(report.ReadP99Ms, "read-p99-ms")
		})
	}
}

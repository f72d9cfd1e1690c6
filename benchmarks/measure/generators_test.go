package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/workload"
)

func TestGeneratorsDivideTheLoad(t *testing.T) {
	options, err := parseOptions(strings.Fields("saturated --endpoints=a:1 --generator-count=2 --generator-index=1 --generator=new --shards-per-node=8"))
	require.NoError(t, err)
	commands := (&run{options: options, executable: "old"}).listGeneratorCommands(options.processCount, nil)
	require.Len(t, commands, 2)
	for offset, index := range []string{"2", "3"} {
		require.Subset(t, commands[offset],
			[]string{"new", "--generator-count=4", "--generator-index=" + index, "--concurrency=2048", "--clients=6", "--shards=40", "--skip-cpu=true"})
	}
}

func TestMergedReportHasAllRowsAndTheWorstLatency(t *testing.T) {
	merged := (&loadResult{Machines: []generatorMachine{{Reports: []*workload.Report{
		{Measurement: workload.Measurement{RowsPerSecond: 100, CallsPerSecond: 100, ServerCores: 2, WriteP99Ms: 5, ReadP99Ms: 4}},
		{Measurement: workload.Measurement{RowsPerSecond: 300, CallsPerSecond: 100, WriteP99Ms: 9, ReadP99Ms: 3, ErrorCount: 1}, ViolationCount: 2},
	}}}}).mergeReports()
	require.Equal(t, &workload.Report{ViolationCount: 2, Measurement: workload.Measurement{
		RowsPerSecond: 400, CallsPerSecond: 200, ServerCores: 2, RowsPerCoreSecond: 200, CPUMicrosecondsPerCall: 10_000,
		WriteP99Ms: 9, ReadP99Ms: 4, ErrorCount: 1,
	}}, merged)
}

func TestReportsAreKeptOnlyAfterAFailure(t *testing.T) {
	for script, isKept := range map[string]bool{
		`echo '{}'`:                            false,
		`echo '{"error_count":1}'`:             true,
		`echo '{"failed_calls":[{}]}'`:         true,
		`echo '{"violation_count":1}'; exit 7`: true,
		`echo panic >&2; exit 2`:               true,
	} {
		dataDirectory := filepath.Join(t.TempDir(), "node-1")
		require.NoError(t, os.WriteFile(dataDirectory+".log", nil, 0o600))
		run := &run{options: &options{reportDirectory: t.TempDir()}, nodes: []node{{DataDirectory: dataDirectory}}}
		_, err := run.runGenerators(t.Context(), nil, []string{"echo", "{}"}, []string{"sh", "-c", script})
		require.Equal(t, strings.Contains(script, "exit"), err != nil, script)
		for _, name := range []string{"generator-1.json", "generator-1.log", "node-1.log"} {
			paths, err := filepath.Glob(filepath.Join(run.reportDirectory, "*", name))
			require.NoError(t, err)
			require.Equal(t, isKept, len(paths) == 1, script)
		}
	}
}

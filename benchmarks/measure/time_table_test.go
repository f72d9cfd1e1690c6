package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/benchmarks/probe"
	"github.com/wilvane/tidemark/internal/workload"
)

// newServer returns a server whose writes take writeMs, with further metrics that replace the usual ones.
func newServer(address string, writeMs float64, exposition string) nodeInterval {
	return newInterval(address, "", fmt.Sprintf(`request_duration_seconds_count{operation="write"} 1000
request_duration_seconds_sum{operation="write"} %v
stage_duration_seconds_bucket{stage="write_commit",le="0.004"} 40
stage_duration_seconds_bucket{stage="write_commit",le="0.008"} 60
stage_duration_seconds_bucket{stage="write_commit",le="0.016"} 99
stage_duration_seconds_count{stage="write_commit"} 100
stage_duration_seconds_sum{stage="write_commit"} %v
store_log_sync_count 1000
store_log_sync_time_seconds 1
machine_total 40
proc_user 2
proc_kernel 3
%s`, writeMs, writeMs/10, exposition))
}

func newGeneratorMachine(index int, readP99Ms, echoP99Ms float64) generatorMachine {
	report := &workload.Report{Measurement: workload.Measurement{ReadP99Ms: readP99Ms, Operations: make([]workload.Latency, 5)}}
	report.Operations[4] = workload.Latency{Count: 1, P50Ms: 4, P99Ms: readP99Ms}
	return generatorMachine{Index: index, Reports: []*workload.Report{report}, Probes: probe.Samples{
		probe.Echo: {echoP99Ms, 1, 1}, probe.QuorumEcho: {2, 5, 2}, probe.ConfirmedPage: {4, 4, 10},
	}}
}

func TestTimeTableRelatesLatenciesToProbes(t *testing.T) {
	load := &loadResult{Machines: []generatorMachine{newGeneratorMachine(0, 10, 2), newGeneratorMachine(1, 90, 8), newGeneratorMachine(2, 20, 2)}}
	for index := range 10 {
		load.Intervals = append(load.Intervals, newServer(fmt.Sprint("server-", index), float64(1+index), ""))
	}
	load.Intervals = append(load.Intervals, newServer("follower", 50, `request_duration_seconds_count{operation="write"} 1
stage_duration_seconds_sum{stage="write_commit"} 0.55`))
	var output strings.Builder
	printTimeTable(&output, load)
	for _, expected := range []string{
		"| Read | 4.00 / 20.0 | 4.00 / 10.0 | 2.00 / 5.00 | 2.00 / 4.00 | 4.00 / 10.0 | 1.00 / 2.00 |",
		"| Echo | 1.00 / 2.00 | 1.00 / 1.00 | 9 |",
		"| `write_commit` | 5.50 | 5.66 / 16.0 | 5.00 | 9.00 | 10.0 |",
		"| Computing: user time, in cores | 0.20 |",
		"in cores | 0.30 |",
		"| Servers that lead: 10 |",
		"| Servers that only follow: 1 |",
		"| server-9 | 10.0 |  | 100 | 0.00 | 0.00 | 1.00 | waiting for others |",
		"| Generator 1 | 90.0 | 8.00 | a slower machine: its own echo |",
	} {
		require.Contains(t, output.String(), expected)
	}
}

func TestLastServerIsExplainedByWhatSetsItApart(t *testing.T) {
	usual := newServer("usual", 10, "")
	for exposition, expected := range map[string]string{
		"machine_steal 0.1":                                   "waiting for others",
		"machine_steal 10":                                    "stolen time",
		"proc_run_queue 5":                                    "busy cores",
		"store_log_sync_time_seconds 3":                       "a slower disk",
		"liveness_paused_time_seconds 1":                      "a stall of its process",
		`request_duration_seconds_count{operation="get"} 500`: "more work",
	} {
		last := newServer("last", 20, exposition)
		require.Equal(t, expected, explainServer(last, []nodeInterval{usual, last, usual}))
	}
	require.Equal(t, noTail, explainServer(newServer("last", 12, "machine_steal 10"), []nodeInterval{usual}))
}

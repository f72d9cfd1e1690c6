package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newInterval(address, firstExposition, lastExposition string) nodeInterval {
	return subtractSamples(address, nodeSample{time.Unix(0, 0), parseMetrics(firstExposition)}, nodeSample{time.Unix(10, 0), parseMetrics(lastExposition)})
}

func TestDetailsDescribeTheIncreaseOverAllNodes(t *testing.T) {
	interval := newInterval("a", "# HELP ignored\ntidemark_loop_cycle_count 1000\n", `tidemark_loop_cycle_count 6000
tidemark_store_log_written_bytes 2e+05
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="0.001"} 98
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="0.002"} 99
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="+Inf"} 100
tidemark_stage_duration_seconds_sum{stage="read_wait"} 0.05
tidemark_stage_duration_seconds_count{stage="read_wait"} 100
`)
	actual := formatDetails([]nodeInterval{interval, interval}, 100)
	for _, expected := range []string{": read_wait 0.50 (2)\n", " cycles 500 ", " log 400 "} {
		require.Contains(t, actual, expected)
	}
}

func TestNodeWorkCountsFlushesAndNamesTheBusiestShare(t *testing.T) {
	const writeCount = `tidemark_request_duration_seconds_count{operation="write"} `
	actual := formatNodeWork([]nodeInterval{
		newInterval("a", "tidemark_store_engine_checkpoint_count 5", "tidemark_store_engine_checkpoint_count 12\nprocess_cpu_seconds_total 1\n"+writeCount+"10"),
		newInterval("b", "", "tidemark_store_engine_compaction_count 2\nprocess_cpu_seconds_total 15\n"+writeCount+"30"),
	})
	require.Regexp(t, `7 flushes .* 2 compactions .* 1\.50 cores.* 75% of the writes`, actual)
}

package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDetailsDescribeTheIncreaseOverAllNodes(t *testing.T) {
	first, last := metricSample{time.Unix(0, 0), map[string]float64{}}, metricSample{time.Unix(10, 0), map[string]float64{}}
	for range 2 {
		first.addMetrics("# HELP ignored\ntidemark_loop_cycle_count 1000\n")
		last.addMetrics(`tidemark_loop_cycle_count 6000
tidemark_store_log_written_bytes 2e+05
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="0.001"} 98
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="0.002"} 99
tidemark_stage_duration_seconds_bucket{stage="read_wait",le="+Inf"} 100
tidemark_stage_duration_seconds_sum{stage="read_wait"} 0.05
tidemark_stage_duration_seconds_count{stage="read_wait"} 100
`)
	}
	actual := formatDetails(first, last, 2, 100)
	for _, expected := range []string{": read_wait 0.50 (2)\n", " cycles 500 ", " log 400 "} {
		require.Contains(t, actual, expected)
	}
}

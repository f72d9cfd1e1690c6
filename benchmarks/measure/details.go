package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/wilvane/tidemark/internal/stagetrace"
)

// histogram is the increase of one of the nodes' histograms of durations.
type histogram struct {
	count, totalSeconds float64
	// cumulativeCounts is indexed by the upper bound in seconds.
	cumulativeCounts map[float64]float64
}

// getHistogram returns the histogram of a metric that has one label.
func (interval nodeInterval) getHistogram(metricName, labelName, labelValue string) histogram {
	getName := func(suffix string) string {
		return fmt.Sprintf("%s_%s{%s=%q", metricName, suffix, labelName, labelValue)
	}
	result := histogram{interval.Increases[getName("count")+"}"], interval.Increases[getName("sum")+"}"], map[float64]float64{}}
	for name, count := range interval.Increases {
		if text, isBucket := strings.CutPrefix(name, getName("bucket")+`,le="`); isBucket {
			bound, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
			result.cumulativeCounts[bound] = count
		}
	}
	return result
}

func (interval nodeInterval) getStage(stage stagetrace.Stage) histogram {
	return interval.getHistogram("stage_duration_seconds", "stage", stage.String())
}

func (interval nodeInterval) getRequests(operation string) histogram {
	return interval.getHistogram("request_duration_seconds", "operation", operation)
}

func (histogram histogram) getMeanMs() float64 {
	return 1000 * histogram.totalSeconds / histogram.count
}

// estimateMs interpolates a quantile geometrically within its bucket, whose bounds differ by a factor of two.
// A quantile in the first bucket is thus overestimated, and one in the last is +Inf.
func (histogram histogram) estimateMs(quantile float64) float64 {
	rank, lowerCount := quantile*histogram.count, 0.0
	for _, bound := range slices.Sorted(maps.Keys(histogram.cumulativeCounts)) {
		count := histogram.cumulativeCounts[bound]
		if count >= rank {
			return 1000 * bound / 2 * math.Exp2((rank-lowerCount)/(count-lowerCount))
		}
		lowerCount = count
	}
	return math.Inf(1)
}

// formatNodeWork returns the evidence that a point flushed and compacted, and how evenly it loaded the nodes.
func formatNodeWork(intervals []nodeInterval) string {
	total, busiest := sumIntervals(intervals), intervals[0]
	for _, interval := range intervals {
		if interval.getRate(cpuMetric) > busiest.getRate(cpuMetric) {
			busiest = interval
		}
	}
	return fmt.Sprintf("  %d nodes of %.3g GB in %.0f s: %.0f flushes of %.0f MiB, %.0f compactions of %.0f MiB, %.0f leader transfers; "+
		"the busiest has %.2f cores, a loop %.0f%% busy and %.0f%% of the writes",
		len(intervals), total.TableBytes/1e9/float64(len(intervals)), total.Seconds,
		total.Increases["store_engine_checkpoint_count"], total.Increases["store_engine_flushed_bytes"]/(1<<20),
		total.Increases["store_engine_compaction_count"], total.Increases["store_engine_compacted_bytes"]/(1<<20),
		total.Increases["store_replicas_leader_transfers"], busiest.getRate(cpuMetric), 100*busiest.getRate(loopMetric),
		100*busiest.getRequests("write").count/total.getRequests("write").count)
}

const cpuMetric, loopMetric = "process_cpu_seconds_total", "loop_busy_time_seconds"

// formatDetails returns the stages and the costs of the nodes.
func formatDetails(intervals []nodeInterval, rowsPerSecond float64) string {
	total := sumIntervals(intervals)
	var output strings.Builder
	output.WriteString("  mean ms (p99):")
	for stage := range stagetrace.StageCount {
		if histogram := total.getStage(stage); histogram.count > 0 {
			fmt.Fprintf(&output, " %s %.2f (%.3g)", stage, histogram.getMeanMs(), histogram.estimateMs(0.99))
		}
	}
	printRatios := func(title string, divisor float64, counters [][2]string) {
		fmt.Fprintf(&output, "\n  %s:", title)
		for _, counter := range counters {
			fmt.Fprintf(&output, " %s %.4g", counter[0], total.getRate(counter[1])/divisor)
		}
	}
	printRatios("per node and second", float64(len(intervals)), [][2]string{
		{"cycles", "loop_cycle_count"}, {"paced", "loop_paced_cycle_count"}, {"busy", loopMetric},
		{"syncs", "store_log_sync_count"}, {"syncing", "store_log_sync_time_seconds"},
		{"peer_sends", "transport_write_call_count"}, {"entries", "store_replicas_proposed_entries"}, {"hedges", "store_replicas_hedges"},
		{"block_misses", "store_engine_cache_miss_count"}, {"disk_bytes_read", diskReadCounter},
	})
	printRatios("bytes per row", rowsPerSecond, [][2]string{
		{"log", "store_log_written_bytes"}, {"flush", "store_engine_flushed_bytes"}, {"compaction", "store_engine_compacted_bytes"},
		{"allocated", "go_memstats_alloc_bytes_total"},
	})
	return output.String()
}

package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wilvane/tidemark/internal/stagetrace"
)

// metricSample holds the sums of the nodes' metrics at one time, by name and labels.
type metricSample struct {
	time   time.Time
	values map[string]float64
}

// addMetrics adds the samples of a Prometheus exposition.
func (sample metricSample) addMetrics(exposition string) {
	for line := range strings.Lines(exposition) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			sample.values[strings.TrimPrefix(name, "tidemark_")] += value
		}
	}
}

func fetchMetrics(ctx context.Context, address string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return "", err
	}
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	exposition, err := io.ReadAll(response.Body)
	return string(exposition), err
}

// detailSampler receives a generator's progress, and samples the nodes after the first measured second and after the last.
type detailSampler struct {
	ctx       context.Context
	addresses []string
	samples   []metricSample
}

func (sampler *detailSampler) Write(progress []byte) (int, error) {
	markers := []string{" run ", "reading the checked tenants"}
	if count := len(sampler.samples); count < len(markers) && bytes.Contains(progress, []byte(markers[count])) {
		sample := metricSample{time.Now(), map[string]float64{}}
		for _, address := range sampler.addresses {
			exposition, err := fetchMetrics(sampler.ctx, address)
			if err != nil {
				log.Printf("--details is incomplete: %v", err)
			}
			sample.addMetrics(exposition)
		}
		sampler.samples = append(sampler.samples, sample)
	}
	return len(progress), nil
}

// formatDetails returns the stages and the costs between two samples of nodeCount nodes.
func formatDetails(first, last metricSample, nodeCount int, rowsPerSecond float64) string {
	getIncrease := func(name string) float64 { return last.values[name] - first.values[name] }
	seconds := last.time.Sub(first.time).Seconds()
	var output strings.Builder
	output.WriteString("  mean ms (bound of p99):")
	for stage := range stagetrace.StageCount {
		getName := func(suffix string) string { return fmt.Sprintf("stage_duration_seconds_%s{stage=%q", suffix, stage) }
		count, p99Bound := getIncrease(getName("count")+"}"), math.Inf(1)
		for name := range last.values {
			if text, isBucket := strings.CutPrefix(name, getName("bucket")+`,le="`); isBucket && getIncrease(name) >= 0.99*count {
				bound, _ := strconv.ParseFloat(strings.TrimSuffix(text, `"}`), 64)
				p99Bound = min(p99Bound, bound)
			}
		}
		if count > 0 {
			fmt.Fprintf(&output, " %s %.2f (%.3g)", stage, 1000*getIncrease(getName("sum")+"}")/count, 1000*p99Bound)
		}
	}
	printRatios := func(title string, divisor float64, counters [][2]string) {
		fmt.Fprintf(&output, "\n  %s:", title)
		for _, counter := range counters {
			fmt.Fprintf(&output, " %s %.4g", counter[0], getIncrease(counter[1])/divisor)
		}
	}
	printRatios("per node and second", seconds*float64(nodeCount), [][2]string{
		{"cycles", "loop_cycle_count"}, {"paced", "loop_paced_cycle_count"}, {"busy", "loop_busy_time_seconds"},
		{"syncs", "store_log_sync_count"}, {"syncing", "store_log_sync_time_seconds"},
		{"peer_sends", "transport_write_call_count"}, {"entries", "store_replicas_proposed_entries"}, {"hedges", "store_replicas_hedges"},
	})
	printRatios("bytes per row", seconds*rowsPerSecond, [][2]string{
		{"log", "store_log_written_bytes"}, {"flush", "store_engine_flushed_bytes"}, {"compaction", "store_engine_compacted_bytes"},
		{"allocated", "go_memstats_alloc_bytes_total"},
	})
	return output.String()
}

package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/benchmarks/probe"
	"github.com/wilvane/tidemark/internal/stagetrace"
	"github.com/wilvane/tidemark/internal/workload"
)

// timeTable prints where the time of one run went, as Markdown. docs/internals/measuring.md describes it.
type timeTable struct {
	*loadResult
	output io.Writer
}

func printTimeTable(output io.Writer, load *loadResult) {
	table := timeTable{load, output}
	table.printLimits()
	table.printProbes()
	leaders, followers := divideByRole(load.Intervals)
	if len(leaders) > 0 {
		table.printStages(leaders)
		table.printServers("that lead", leaders, meanRead, meanWrite, requestRate)
	}
	if len(followers) > 0 {
		table.printServers("that only follow", followers)
	}
	table.printGenerators()
	if len(leaders) > 0 {
		table.printLastServers(leaders)
	}
	table.printLastGenerators()
}

// divideByRole counts a server as a follower if it has under a twentieth of the mean server's writes.
func divideByRole(intervals []nodeInterval) (leaders, followers []nodeInterval) {
	meanCount := sumIntervals(intervals).getRequests("write").count / float64(len(intervals))
	for _, interval := range intervals {
		if interval.getRequests("write").count < meanCount/20 {
			followers = append(followers, interval)
		} else {
			leaders = append(leaders, interval)
		}
	}
	return leaders, followers
}

func (table timeTable) printRow(cells ...string) {
	fmt.Fprintf(table.output, "| %s |\n", strings.Join(cells, " | "))
}

func (table timeTable) printHeader(cells ...string) {
	fmt.Fprintln(table.output)
	table.printRow(cells...)
	fmt.Fprintf(table.output, "|%s\n", strings.Repeat("---|", len(cells)))
}

// formatNumber keeps three digits, and leaves a cell without a value empty.
func formatNumber(value float64) string {
	switch {
	case math.IsNaN(value) || math.IsInf(value, 0):
		return ""
	case math.Abs(value) >= 100:
		return fmt.Sprintf("%.0f", value)
	case math.Abs(value) >= 10:
		return fmt.Sprintf("%.1f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}

// percentiles holds a p50 and a p99.
type percentiles [2]float64

func (values percentiles) String() string {
	return formatNumber(values[0]) + " / " + formatNumber(values[1])
}

func (values percentiles) formatRatio(divisor percentiles) string {
	return percentiles{values[0] / divisor[0], values[1] / divisor[1]}.String()
}

func mapValues[Item any](items []Item, getValue func(Item) float64) (values []float64) {
	for _, item := range items {
		values = append(values, getValue(item))
	}
	return values
}

// getQuantile returns the lowest value that a share of quantile does not exceed. It ignores NaN, and returns that if no value remains.
func getQuantile(values []float64, quantile float64) float64 {
	values = slices.DeleteFunc(slices.Sorted(slices.Values(values)), math.IsNaN)
	if len(values) == 0 {
		return math.NaN()
	}
	return values[max(int(math.Ceil(quantile*float64(len(values))))-1, 0)]
}

// getCall returns the median generator's latencies.
func (table timeTable) getCall(operation string) percentiles {
	return percentiles{
		getQuantile(table.listLatencies(operation, func(latency workload.Latency) float64 { return latency.P50Ms }), 0.5),
		getQuantile(table.listLatencies(operation, func(latency workload.Latency) float64 { return latency.P99Ms }), 0.5),
	}
}

// listLatencies returns a value for each generator, which is NaN for one that made no such call.
func (table timeTable) listLatencies(operation string, getValue func(workload.Latency) float64) []float64 {
	return mapValues(table.listReports(), func(report *workload.Report) float64 {
		if latency := report.GetLatency(operation); latency.Count > 0 {
			return getValue(latency)
		}
		return math.NaN()
	})
}

func (table timeTable) listProbes(pattern probe.Pattern, quantile float64) []float64 {
	return mapValues(table.Machines, func(machine generatorMachine) float64 { return getQuantile(machine.Probes[pattern], quantile) })
}

// getProbe returns the median machine's latencies.
func (table timeTable) getProbe(pattern probe.Pattern) percentiles {
	return percentiles{getQuantile(table.listProbes(pattern, 0.5), 0.5), getQuantile(table.listProbes(pattern, 0.99), 0.5)}
}

func (table timeTable) printLimits() {
	table.printHeader("Call, in ms: p50 / p99", "Tidemark", "In echoes", "The limit", "Over it", "Bare, through a leader", "Over that")
	echo := table.getProbe(probe.Echo)
	for _, call := range []struct {
		title, operation string
		limits           []probe.Pattern
	}{
		{"Read", "read", []probe.Pattern{probe.QuorumEcho, probe.ConfirmedPage}},
		{"Write", "message", []probe.Pattern{probe.QuorumSync, probe.FastestCommit}},
		{"Range delete", "range_delete", []probe.Pattern{probe.QuorumSync, probe.FastestCommit}},
	} {
		latency := table.getCall(call.operation)
		cells := []string{call.title, latency.String(), latency.formatRatio(echo)}
		for _, pattern := range call.limits {
			cells = append(cells, table.getProbe(pattern).String(), latency.formatRatio(table.getProbe(pattern)))
		}
		table.printRow(cells...)
	}
}

func (table timeTable) printProbes() {
	table.printHeader("Bare pattern, in the same run", "ms", "In echoes", "Samples")
	for pattern := range probe.PatternCount {
		sampleCount := 0
		for _, machine := range table.Machines {
			sampleCount += len(machine.Probes[pattern])
		}
		latency := table.getProbe(pattern)
		table.printRow(pattern.String(), latency.String(), latency.formatRatio(table.getProbe(probe.Echo)), fmt.Sprint(sampleCount))
	}
}

var stageCauses = [stagetrace.StageCount]string{
	stagetrace.Queue:           "Waiting for the loop",
	stagetrace.Coordinate:      "Waiting for routes, cutoffs and other leaders",
	stagetrace.WriteBatch:      "Waiting for its batch",
	stagetrace.WriteCommit:     "Waiting for a quorum's disks and replies",
	stagetrace.WriteApply:      "Computing, or waiting for a worker",
	stagetrace.WriteCrossShard: "Waiting for other shards",
	stagetrace.ReadConfirm:     "Waiting for a quorum's replies",
	stagetrace.ReadWait:        "Waiting for earlier writes",
	stagetrace.ReadQueue:       "Waiting for a worker",
	stagetrace.ReadExecute:     "Computing, and reading tables",
}

// formatSpread returns the values that half, 90% and all of the machines do not exceed.
func formatSpread(values []float64) []string {
	return []string{formatNumber(getQuantile(values, 0.5)), formatNumber(getQuantile(values, 0.9)), formatNumber(getQuantile(values, 1))}
}

// formatEstimate gives only a bound for a quantile in the first bucket or the last.
func formatEstimate(stage histogram, quantile float64) string {
	switch estimate := stage.estimateMs(quantile); {
	case estimate < 0.07:
		return "< 0.07"
	case math.IsInf(estimate, 1):
		return "> 2048"
	default:
		return formatNumber(estimate)
	}
}

func (table timeTable) printStages(leaders []nodeInterval) {
	table.printHeader("Stage in the servers, in ms", "Mean", "p50 / p99", "A server's mean: half", "90%", "The last", "Spent on")
	total := sumIntervals(table.Intervals)
	for stage := range stagetrace.StageCount {
		if all := total.getStage(stage); all.count > 0 {
			means := mapValues(leaders, func(interval nodeInterval) float64 { return interval.getStage(stage).getMeanMs() })
			table.printRow(slices.Concat([]string{
				"`" + stage.String() + "`", formatNumber(all.getMeanMs()), formatEstimate(all, 0.5) + " / " + formatEstimate(all, 0.99),
			}, formatSpread(means), []string{stageCauses[stage]})...)
		}
	}
}

func (table timeTable) printSpread(title string, values []float64) {
	table.printRow(append([]string{title}, formatSpread(values)...)...)
}

func (table timeTable) printServers(role string, servers []nodeInterval, firstFigures ...serverFigure) {
	table.printHeader(fmt.Sprintf("Servers %s: %d", role, len(servers)), "Half", "90%", "The last")
	for _, figure := range append(firstFigures, []serverFigure{
		newRateFigure("Computing: user time, in cores", userCounter, 1),
		newRateFigure("Sending: kernel time for packets, syncs and wake-ups, in cores", kernelCounter, 1),
		newRateFigure("On disk: a log sync is in progress, in %", "store_log_sync_time_seconds", 100),
		meanSync, runQueue, stolenShare,
		{"Waiting for messages and timers: the loop is idle, in %", func(interval nodeInterval) float64 { return 100 - 100*interval.getRate(loopMetric) }},
		busyShare,
		newRateFigure("The whole machine sends, in MB/s; a tunnel counts twice", "process_network_transmit_bytes_total", 1e-6),
		newRateFigure("The node sends to its peers, in MB/s", "transport_sent_bytes", 1e-6),
	}...) {
		table.printSpread(figure.title, mapValues(servers, figure.getValue))
	}
}

func (table timeTable) printGenerators() {
	table.printHeader(fmt.Sprintf("Generators: %d", len(table.listReports())), "Half", "90%", "The last")
	getP99 := func(latency workload.Latency) float64 { return latency.P99Ms }
	table.printSpread("Read p99, in ms", table.listLatencies("read", getP99))
	table.printSpread("Write p99, in ms", table.listLatencies("message", getP99))
	table.printSpread("Of those, waiting for the generator to send: p99, in ms",
		mapValues(table.listReports(), func(report *workload.Report) float64 { return report.SendDelayP99Ms }))
	table.printSpread("Echo p99, in ms", table.listProbes(probe.Echo, 0.99))
	for _, figure := range []serverFigure{busyShare, stolenShare} {
		table.printSpread(figure.title, mapValues(table.Machines, func(machine generatorMachine) float64 { return figure.getValue(machine.Usage) }))
	}
}

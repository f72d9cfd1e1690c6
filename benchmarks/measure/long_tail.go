package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/benchmarks/probe"
	"github.com/wilvane/tidemark/internal/workload"
)

// serverFigure is a value that each server has.
type serverFigure struct {
	title    string
	getValue func(nodeInterval) float64
}

func newRateFigure(title, counter string, scale float64) serverFigure {
	return serverFigure{title, func(interval nodeInterval) float64 { return scale * interval.getRate(counter) }}
}

// newShareFigure returns a counter as a percentage of the machine's CPU time.
func newShareFigure(title, counter string) serverFigure {
	return serverFigure{title, func(interval nodeInterval) float64 {
		return 100 * interval.Increases[counter] / interval.Increases[machineCounter]
	}}
}

var (
	meanRead    = serverFigure{"A server's mean read, in ms", func(interval nodeInterval) float64 { return interval.getRequests("scan").getMeanMs() }}
	meanWrite   = serverFigure{"A server's mean write, in ms", func(interval nodeInterval) float64 { return interval.getRequests("write").getMeanMs() }}
	requestRate = serverFigure{"Requests per second", func(interval nodeInterval) float64 {
		return (interval.getRequests("scan").count + interval.getRequests("get").count + interval.getRequests("write").count) / interval.Seconds
	}}
	meanSync = serverFigure{"The mean log sync, in ms", func(interval nodeInterval) float64 {
		return 1000 * interval.Increases["store_log_sync_time_seconds"] / interval.Increases["store_log_sync_count"]
	}}
	runQueue    = newRateFigure("Waiting for a core: runnable threads", runQueueCounter, 1)
	busyShare   = newShareFigure("The whole machine is busy, in %", busyCounter)
	stolenShare = newShareFigure("Waiting for the host: stolen time, in %", stealCounter)
)

// A machine stands out if it exceeds the median machine by this factor.
const outlierFactor, noTail = 1.25, "no tail: it is within 25% of the median"

// listLast returns the slowest tenth of items, but at least one and at most five, the slowest first.
func listLast[Item any](items []Item, getValue func(Item) float64) []Item {
	sorted := slices.SortedFunc(slices.Values(items), func(left, right Item) int { return cmp.Compare(getValue(right), getValue(left)) })
	return sorted[:min((len(items)+9)/10, 5)]
}

// explainServer names what distinguishes a server from the median one.
func explainServer(interval nodeInterval, intervals []nodeInterval) string {
	// The margin excludes a large ratio of two negligible values.
	standsOut := func(figure serverFigure, margin float64) bool {
		return figure.getValue(interval) > outlierFactor*getQuantile(mapValues(intervals, figure.getValue), 0.5)+margin
	}
	if !standsOut(meanWrite, 0) && !standsOut(meanRead, 0) {
		return noTail
	}
	var causes []string
	for _, cause := range []struct {
		description string
		isPresent   bool
	}{
		{"a stall of its process", interval.Increases["liveness_paused_time_seconds"] > 0},
		{"stolen time", standsOut(stolenShare, 2)},
		{"busy cores", standsOut(runQueue, 0.05)},
		{"a slower disk", standsOut(meanSync, 0.1)},
		{"more work", standsOut(requestRate, 0)},
	} {
		if cause.isPresent {
			causes = append(causes, cause.description)
		}
	}
	return cmp.Or(strings.Join(causes, "; "), "waiting for others")
}

func (table timeTable) printLastServers(leaders []nodeInterval) {
	figures := []serverFigure{meanWrite, meanRead, requestRate, stolenShare, runQueue, meanSync}
	table.printHeader("The last servers", "Write, ms", "Read, ms", "Requests/s", "Stolen, %", "Runnable", "Sync, ms", "Why")
	printServer := func(title, explanation string, getValue func(serverFigure) float64) {
		cells := []string{title}
		for _, figure := range figures {
			cells = append(cells, formatNumber(getValue(figure)))
		}
		table.printRow(append(cells, explanation)...)
	}
	printServer("The median of each column", "", func(figure serverFigure) float64 {
		return getQuantile(mapValues(leaders, figure.getValue), 0.5)
	})
	for _, interval := range listLast(leaders, meanWrite.getValue) {
		printServer(interval.Address, explainServer(interval, leaders), func(figure serverFigure) float64 { return figure.getValue(interval) })
	}
}

// printLastGenerators compares the machines of the generators, if there are several.
func (table timeTable) printLastGenerators() {
	if len(table.Machines) < 2 {
		return
	}
	getRead := func(machine generatorMachine) float64 {
		return slices.Max(mapValues(machine.Reports, func(report *workload.Report) float64 { return report.ReadP99Ms }))
	}
	getEcho := func(machine generatorMachine) float64 { return getQuantile(machine.Probes[probe.Echo], 0.99) }
	medianRead, medianEcho := getQuantile(mapValues(table.Machines, getRead), 0.5), getQuantile(mapValues(table.Machines, getEcho), 0.5)
	table.printHeader("The last generators", "Read p99, ms", "Its echo p99, ms", "Why")
	table.printRow("The median of each column", formatNumber(medianRead), formatNumber(medianEcho), "")
	for _, machine := range listLast(table.Machines, getRead) {
		explanation := "waiting for the servers"
		if getRead(machine) <= outlierFactor*medianRead {
			explanation = noTail
		} else if getEcho(machine) > outlierFactor*medianEcho {
			explanation = "a slower machine: its own echo"
		}
		table.printRow(fmt.Sprint("Generator ", machine.Index), formatNumber(getRead(machine)), formatNumber(getEcho(machine)), explanation)
	}
}

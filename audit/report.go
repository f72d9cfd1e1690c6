package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"text/tabwriter"
)

// promise names one row of the table in docs/internals/audit.md.
type promise string

const (
	promiseRule          promise = "rule"
	promiseReplicas      promise = "replicas"
	promiseFreshness     promise = "freshness"
	promiseWriteOrder    promise = "write-order"
	promiseCutoff        promise = "cutoff"
	promiseCutoffTime    promise = "cutoff-time"
	promiseSeals         promise = "seals"
	promiseScanOptions   promise = "scan-options"
	promiseRetries       promise = "retries"
	promisePreconditions promise = "preconditions"
	promiseNames         promise = "names"
	promiseReceipts      promise = "receipts"
	promiseErasure       promise = "erasure"
	promiseImport        promise = "import"
	promiseLimits        promise = "limits"
	promiseRecovery      promise = "recovery"
	promiseLinks         promise = "links"
	promiseSessions      promise = "sessions"
	promiseSnapshots     promise = "snapshots"
	promiseLeaders       promise = "leaders"
	promiseOverload      promise = "overload"
	maxPrintedPerPromise         = 5
)

var promises = []promise{
	promiseRule, promiseReplicas, promiseFreshness, promiseWriteOrder, promiseCutoff, promiseCutoffTime, promiseSeals, promiseScanOptions,
	promiseRetries, promisePreconditions, promiseNames, promiseReceipts, promiseErasure, promiseImport, promiseLimits, promiseRecovery,
	promiseLinks, promiseSessions, promiseSnapshots, promiseLeaders, promiseOverload,
}

// report collects the results of the checks. It is safe for concurrent use.
type report struct {
	mutex       sync.Mutex
	checkCounts map[promise]int
	violations  map[promise][]string
	// eventCounts show what the run exercised.
	eventCounts map[string]int
}

func newReport() *report {
	return &report{checkCounts: map[promise]int{}, violations: map[promise][]string{}, eventCounts: map[string]int{}}
}

// checkPromise counts one check, and records a violation unless isKept.
func (report *report) checkPromise(checked promise, isKept bool, format string, arguments ...any) {
	report.mutex.Lock()
	defer report.mutex.Unlock()
	if report.checkCounts[checked]++; !isKept {
		report.violations[checked] = append(report.violations[checked], fmt.Sprintf(format, arguments...))
	}
}

func (report *report) countEvents(name string, count int) {
	report.mutex.Lock()
	defer report.mutex.Unlock()
	report.eventCounts[name] += count
}

// printResults reports whether every promise was kept, each but skippedPromises was checked, and requiredEvents occurred.
func (report *report) printResults(output io.Writer, skippedPromises []promise, requiredEvents []string) (isPassed bool) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, name := range slices.Sorted(maps.Keys(report.eventCounts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, report.eventCounts[name])
	}
	fmt.Fprintln(table, "\nPROMISE\tCHECKS\tVIOLATIONS")
	isPassed = true
	for _, checked := range promises {
		fmt.Fprintf(table, "%s\t%d\t%d\n", checked, report.checkCounts[checked], len(report.violations[checked]))
		isPassed = isPassed && (report.checkCounts[checked] > 0 || slices.Contains(skippedPromises, checked)) && len(report.violations[checked]) == 0
	}
	_ = table.Flush()
	for _, name := range requiredEvents {
		if report.eventCounts[name] == 0 {
			fmt.Fprintf(output, "the count of %q is 0, so the run did not reach that mechanism\n", name)
			isPassed = false
		}
	}
	for _, checked := range promises {
		for _, violation := range report.violations[checked][:min(len(report.violations[checked]), maxPrintedPerPromise)] {
			fmt.Fprintf(output, "%s: %.1000s\n", checked, violation)
		}
	}
	return isPassed
}

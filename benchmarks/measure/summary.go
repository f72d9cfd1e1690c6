package main

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/wilvane/tidemark/internal/workload"
)

type result struct {
	shapeName   string
	serverIndex int
	report      *workload.Report
}

func formatResult(options *options, result result) string {
	report := result.report
	line := fmt.Sprintf("%s %s %s: %.0f rows/s/core, %.1f us/call, %.0f rows/s, %.0f calls/s, %.2f cores, "+
		"write p50 %.2f p99 %.2f ms, read p50 %.2f p99 %.2f ms, %.1f rows/read, %d errors, %d violations in %d checked reads",
		options.pointName, result.shapeName, options.servers[result.serverIndex], report.RowsPerCoreSecond, report.CPUMicrosecondsPerCall,
		report.RowsPerSecond, report.CallsPerSecond, report.ServerCores, report.WriteP50Ms, report.WriteP99Ms,
		report.ReadP50Ms, report.ReadP99Ms, report.RowsPerRead, report.ErrorCount, report.ViolationCount, report.Check.ReadCount)
	if report.Feed != nil {
		line += "; " + report.Feed.String()
	}
	return line
}

// getMedian sorts values.
func getMedian(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// printSummary prints the medians of each shape and server, and the first server's ratio to each of the others.
func printSummary(output io.Writer, options *options, results []result) {
	logarithmSums := make([]float64, len(options.servers))
	for _, shapeName := range options.shapeNames {
		var firstRowRate, firstCallRate float64
		for index, server := range options.servers {
			var rowRates, callRates []float64
			for _, result := range results {
				if result.shapeName == shapeName && result.serverIndex == index {
					rowRates, callRates = append(rowRates, result.report.RowsPerCoreSecond), append(callRates, result.report.CallsPerSecond)
				}
			}
			rowRate, callRate := getMedian(rowRates), getMedian(callRates)
			fmt.Fprintf(output, "median %s %s: %.0f rows/s/core (%.0f to %.0f), %.0f calls/s",
				shapeName, server, rowRate, slices.Min(rowRates), slices.Max(rowRates), callRate)
			if index == 0 {
				firstRowRate, firstCallRate = rowRate, callRate
			} else {
				fmt.Fprintf(output, "; the first server has %.2f and %.2f times these", firstRowRate/rowRate, firstCallRate/callRate)
				logarithmSums[index] += math.Log(firstRowRate / rowRate)
			}
			fmt.Fprintln(output)
		}
	}
	for index := 1; index < len(options.servers) && len(options.shapeNames) > 1; index++ {
		fmt.Fprintf(output, "geometric mean: %s has %.2f times the rows/s/core of %s\n",
			options.servers[0], math.Exp(logarithmSums[index]/float64(len(options.shapeNames))), options.servers[index])
	}
}

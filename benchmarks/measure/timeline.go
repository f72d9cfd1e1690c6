package main

import (
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var progressPattern = regexp.MustCompile(`Z run .* ([\d,]+) rows/s, write p99 +([\d.]+) ms, longest +([\d.]+) ms, read p99 +([\d.]+) ms, .* (\d+) errors`)

// progressSecond describes the calls of one generator that ended in one second.
type progressSecond struct {
	// EndTime counts from the start of the measured time.
	EndTime time.Duration `json:"end_time"`
	// Values are the rows per second, the write p99, the longest write, the read p99 and the failed calls.
	Values [5]float64 `json:"values"`
}

func parseProgress(progress []byte, endTime time.Duration) (seconds []progressSecond) {
	for _, match := range progressPattern.FindAllSubmatch(progress, -1) {
		second := progressSecond{EndTime: endTime}
		for index, text := range match[1:] {
			second.Values[index], _ = strconv.ParseFloat(strings.ReplaceAll(string(text), ",", ""), 64) // The pattern admits only numbers.
		}
		seconds = append(seconds, second)
	}
	return seconds
}

// printTimeline prints a row for each second. A p99 is the median generator's.
func printTimeline(output io.Writer, load *loadResult, joined fault) {
	fmt.Fprint(output, "\n| Second | Fault | Rows/s | Write p99 | Longest write | Read p99 | Failed calls |\n|---|---|---|---|---|---|---|\n")
	machines := slices.Concat(load.Machines, load.Unreported)
	for second := range int(joined.duration.Seconds()) {
		var names []string
		for _, step := range joined.steps {
			if int(step.delay.Seconds()) == second {
				names = append(names, step.name)
			}
		}
		var columns [5][]float64
		var sums [5]float64
		for _, machine := range machines {
			for _, progress := range machine.Seconds {
				if int(math.Round(progress.EndTime.Seconds())) == second+1 {
					for index, value := range progress.Values {
						columns[index], sums[index] = append(columns[index], value), sums[index]+value
					}
				}
			}
		}
		if len(columns[0]) > 0 {
			fmt.Fprintf(output, "| %d | %s | %.0f | %.0f | %.0f | %.0f | %.0f |\n", second, strings.Join(names, ", "),
				sums[0]*float64(len(machines))/float64(len(columns[0])), getMedian(columns[1]), slices.Max(columns[2]), getMedian(columns[3]), sums[4])
		}
	}
	fmt.Fprintln(output)
}

// Package chaos runs clusters of real processes under load and faults, and judges each run by the
// checker and by the scenario's limits. The nodes are processes of the same executable, with fault
// hooks; the tidemark command does not link this package.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// Scenario is one test. Register it from the init function of its own file.
type Scenario struct {
	Name, Summary string
	// Run injects the faults. When it returns, the harness ends all faults, restarts the nodes that
	// are down, and compares every replica with the checker's model.
	Run func(*Harness)
	// HasShortForm includes it in "go test", with Options.IsShort.
	HasShortForm bool
	// IsLarge excludes it from "run all".
	IsLarge bool
}

var scenarios []Scenario

func registerScenario(scenario Scenario) { scenarios = append(scenarios, scenario) }

// Options configures one run of a scenario.
type Options struct {
	Seed uint64
	// IsShort selects small sizes, and reports limits on speed without enforcing them.
	IsShort bool
	// Rate, if positive, replaces the scenario's rows per second.
	Rate float64
	// LoadShare, if positive, sets the load of a scenario of node faults to that share of the peak.
	LoadShare float64
	// Duration, if positive, replaces the length of a scenario that repeats its faults.
	Duration time.Duration
	// Directory is the parent of the run's directory, which is removed after a pass unless KeepsFiles is set.
	Directory  string
	KeepsFiles bool
	// Progress receives one line per step.
	Progress io.Writer
	// TimelineInterval, if positive, adds a line about the load and the nodes at that interval.
	TimelineInterval time.Duration
}

// Metric is one measured value.
type Metric struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	// Limit, such as "<= 300", is empty for a value that is only reported.
	Limit string `json:"limit,omitempty"`
}

// Result is the outcome of one run.
type Result struct {
	Scenario       string   `json:"scenario"`
	Seed           uint64   `json:"seed"`
	IsPassed       bool     `json:"passed"`
	Seconds        float64  `json:"duration_seconds"`
	Metrics        []Metric `json:"metrics"`
	ViolationCount int      `json:"violation_count"`
	Failures       []string `json:"failures"`
	// Directory holds the nodes' logs and data after a failure.
	Directory string `json:"directory,omitempty"`
}

// RunScenario runs scenario, and leaves no process behind.
func RunScenario(ctx context.Context, scenario Scenario, options Options) (*Result, error) {
	directory, err := os.MkdirTemp(options.Directory, "tidemark-"+scenario.Name+"-")
	if err != nil {
		return nil, err
	}
	harness := &Harness{
		Options: options, Random: rand.New(rand.NewPCG(options.Seed, 0)), directory: directory, startTime: time.Now(),
		result: &Result{Scenario: scenario.Name, Seed: options.Seed, Failures: []string{}},
	}
	var cancel context.CancelFunc
	harness.Context, cancel = context.WithCancel(ctx)
	harness.runStep(func() {
		scenario.Run(harness)
		harness.FinishCluster()
	})
	cancel()
	harness.runStep(harness.closeCluster)

	result := harness.result
	result.Seconds, result.IsPassed = time.Since(harness.startTime).Seconds(), len(result.Failures) == 0
	if !options.KeepsFiles && (result.IsPassed || errors.Is(ctx.Err(), context.Canceled)) {
		return result, os.RemoveAll(directory)
	}
	result.Directory = directory
	return result, nil
}

// runStep runs step on a goroutine that Abort can end.
func (harness *Harness) runStep(step func()) {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		step()
	}()
	<-finished
}

// PrintProgress reports a step.
func (harness *Harness) PrintProgress(format string, arguments ...any) {
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	fmt.Fprintf(harness.Progress, "%s %6.1fs  %s\n", harness.result.Scenario, time.Since(harness.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// ReportFailure fails the run, which continues. It is safe for concurrent use.
func (harness *Harness) ReportFailure(format string, arguments ...any) {
	harness.PrintProgress("FAILURE: "+format, arguments...)
	harness.mutex.Lock()
	defer harness.mutex.Unlock()
	harness.result.Failures = append(harness.result.Failures, fmt.Sprintf(format, arguments...))
}

// Abort fails the run and ends the calling goroutine, which must be the scenario's. So do the
// harness's other methods when they cannot do their work.
func (harness *Harness) Abort(format string, arguments ...any) {
	harness.ReportFailure(format, arguments...)
	runtime.Goexit()
}

// RequireNoError aborts the run if err is not nil; action says what failed.
func (harness *Harness) RequireNoError(err error, action string) {
	if err != nil {
		harness.Abort("%s: %v", action, err)
	}
}

func (harness *Harness) addMetric(metric Metric, isWithinLimit bool) {
	harness.mutex.Lock()
	harness.result.Metrics = append(harness.result.Metrics, metric)
	harness.mutex.Unlock()
	if !isWithinLimit {
		harness.ReportFailure("%s is %.6g, expected %s", metric.Name, metric.Value, metric.Limit)
	}
}

// RecordMetric reports a value without a limit. Its name ends with its unit.
func (harness *Harness) RecordMetric(name string, value float64) {
	harness.addMetric(Metric{Name: name, Value: value}, true)
}

// ExpectAtMost reports a value, and fails the run if it exceeds limit.
func (harness *Harness) ExpectAtMost(name string, value, limit float64) {
	harness.addMetric(Metric{name, value, fmt.Sprintf("<= %.10g", limit)}, value <= limit)
}

// ExpectAtLeast reports a value, and fails the run if it is below limit.
func (harness *Harness) ExpectAtLeast(name string, value, limit float64) {
	harness.addMetric(Metric{name, value, fmt.Sprintf(">= %.10g", limit)}, value >= limit)
}

// ExpectTimedAtMost is ExpectAtMost for a value that depends on the machine's speed. A short run only reports it.
func (harness *Harness) ExpectTimedAtMost(name string, value, limit float64) {
	if harness.IsShort {
		harness.RecordMetric(name, value)
	} else {
		harness.ExpectAtMost(name, value, limit)
	}
}

// ExpectTimedAtLeast is ExpectAtLeast for a value that depends on the machine's speed. A short run only reports it.
func (harness *Harness) ExpectTimedAtLeast(name string, value, limit float64) {
	if harness.IsShort {
		harness.RecordMetric(name, value)
	} else {
		harness.ExpectAtLeast(name, value, limit)
	}
}

// Sleep waits for duration.
func (harness *Harness) Sleep(duration time.Duration) {
	harness.RequireNoError(workload.SleepFor(harness.Context, duration), "wait")
}

// WaitUntil polls getError until it returns nil, and returns the time that took. It aborts the run
// after timeout, which a short run, on a machine of any speed, raises to at least two minutes.
func (harness *Harness) WaitUntil(condition string, timeout time.Duration, getError func() error) time.Duration {
	if harness.IsShort {
		timeout = max(timeout, 2*time.Minute)
	}
	for startTime := time.Now(); ; harness.Sleep(min(max(time.Since(startTime)/20, 5*time.Millisecond), time.Second)) {
		err := getError()
		if err == nil {
			return time.Since(startTime)
		} else if time.Since(startTime) > timeout {
			harness.Abort("waited %v until %s: %v", timeout, condition, err)
		}
	}
}

// getDuration returns Options.Duration, or else defaultDuration.
func (harness *Harness) getDuration(defaultDuration time.Duration) time.Duration {
	return cmp.Or(harness.Duration, defaultDuration)
}

// selectSize returns short in a short run, and otherwise full.
func selectSize[Size any](harness *Harness, full, short Size) Size {
	if harness.IsShort {
		return short
	}
	return full
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

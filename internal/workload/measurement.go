package workload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/wilvane/tidemark/client"
)

// Latency summarizes one type of call. Latencies run from the scheduled start, and include failed calls.
type Latency struct {
	Operation  string  `json:"operation"`
	Count      int64   `json:"count"`
	ErrorCount int64   `json:"error_count"`
	P50Ms      float64 `json:"p50_ms"`
	P99Ms      float64 `json:"p99_ms"`
	P999Ms     float64 `json:"p99_9_ms"`
	MaxMs      float64 `json:"max_ms"`
}

// Measurement describes the calls that ended in one window of time.
type Measurement struct {
	Seconds float64 `json:"duration_seconds"`
	// RowCount counts the acknowledged puts.
	RowCount      int64   `json:"row_count"`
	RowsPerSecond float64 `json:"rows_per_second"`
	// CallsPerSecond counts the reads and writes that did not fail.
	CallsPerSecond float64 `json:"calls_per_second"`
	// The CPU figures are zero unless the window measured CPU time.
	RowsPerCoreSecond      float64 `json:"rows_per_core_second"`
	CPUMicrosecondsPerRow  float64 `json:"cpu_microseconds_per_row"`
	CPUMicrosecondsPerCall float64 `json:"cpu_microseconds_per_call"`
	ServerCores            float64 `json:"server_cores"`
	// The write percentiles cover messages, edits and point deletes.
	WriteP50Ms float64 `json:"write_p50_ms"`
	WriteP99Ms float64 `json:"write_p99_ms"`
	ReadP50Ms  float64 `json:"read_p50_ms"`
	ReadP99Ms  float64 `json:"read_p99_ms"`
	// LongestWriteMs also covers range deletes.
	LongestWriteMs float64 `json:"longest_write_ms"`
	RowsPerRead    float64 `json:"rows_per_read"`
	// SendDelayP99Ms is the time from the scheduled start until the generator sent the call. The latencies include it.
	SendDelayP99Ms float64 `json:"send_delay_p99_ms"`
	// ErrorCount includes the three counts after it. A failed precondition is not an error.
	ErrorCount          int64     `json:"error_count"`
	UnknownOutcomeCount int64     `json:"unknown_outcome_count"`
	OverloadedCount     int64     `json:"overloaded_count"`
	CutoffTimeoutCount  int64     `json:"cutoff_timeout_count"`
	LastError           string    `json:"last_error,omitempty"`
	Operations          []Latency `json:"operations"`
}

// GetLatency returns the summary of "message", "edit", "delete", "range_delete" or "read".
func (measurement Measurement) GetLatency(operationName string) Latency {
	return measurement.Operations[slices.Index(operationNames[:], operationName)]
}

// counters accumulates the results of calls.
type counters struct {
	// latencies and sendDelays are in microseconds.
	sendDelays                           *hdrhistogram.Histogram
	latencies                            [operationCount]*hdrhistogram.Histogram
	errorCounts                          [operationCount]int64
	rowCount, readRowCount               int64
	unknownOutcomeCount, overloadedCount int64
	cutoffTimeoutCount                   int64
	lastError                            error
}

const maxLatency = time.Hour

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxLatency.Microseconds(), 2)
}

func newCounters() *counters {
	result := &counters{sendDelays: newHistogram()}
	for index := range result.latencies {
		result.latencies[index] = newHistogram()
	}
	return result
}

func (counters *counters) recordCall(kind operation, latency, sendDelay time.Duration, rowCount int, err error) {
	_ = counters.sendDelays.RecordValue(min(sendDelay, maxLatency).Microseconds())
	_ = counters.latencies[kind].RecordValue(min(latency, maxLatency).Microseconds()) // It is in range.
	switch {
	case err == nil && kind == operationRead:
		counters.readRowCount += int64(rowCount)
	case err == nil:
		counters.rowCount += int64(rowCount)
	case isFailure(err):
		counters.errorCounts[kind]++
		counters.lastError = err
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown):
			counters.unknownOutcomeCount++
		case errors.Is(err, client.ErrOverloaded):
			counters.overloadedCount++
		case errors.Is(err, client.ErrCutoffTimeout):
			counters.cutoffTimeoutCount++
		}
	}
}

func (counters *counters) addCounters(other *counters) {
	for index, histogram := range other.latencies {
		counters.latencies[index].Merge(histogram)
		counters.errorCounts[index] += other.errorCounts[index]
	}
	counters.sendDelays.Merge(other.sendDelays)
	counters.rowCount += other.rowCount
	counters.readRowCount += other.readRowCount
	counters.unknownOutcomeCount += other.unknownOutcomeCount
	counters.overloadedCount += other.overloadedCount
	counters.cutoffTimeoutCount += other.cutoffTimeoutCount
	if other.lastError != nil {
		counters.lastError = other.lastError
	}
}

func summarizeHistogram(histogram *hdrhistogram.Histogram) Latency {
	getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{
		Count: histogram.TotalCount(),
		P50Ms: getMilliseconds(50), P99Ms: getMilliseconds(99), P999Ms: getMilliseconds(99.9), MaxMs: getMilliseconds(100),
	}
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor <= 0 {
		return 0
	}
	return dividend / divisor
}

func (counters *counters) summarizeCalls(elapsed, cpuTime time.Duration) Measurement {
	rowCount := float64(counters.rowCount)
	result := Measurement{
		Seconds: elapsed.Seconds(), RowCount: counters.rowCount,
		RowsPerSecond:         divideOrZero(rowCount, elapsed.Seconds()),
		RowsPerCoreSecond:     divideOrZero(rowCount, cpuTime.Seconds()),
		CPUMicrosecondsPerRow: divideOrZero(float64(cpuTime.Microseconds()), rowCount),
		ServerCores:           divideOrZero(cpuTime.Seconds(), elapsed.Seconds()),
		UnknownOutcomeCount:   counters.unknownOutcomeCount, OverloadedCount: counters.overloadedCount,
		CutoffTimeoutCount: counters.cutoffTimeoutCount,
	}
	if counters.lastError != nil {
		result.LastError = counters.lastError.Error()
	}
	var callCount float64
	for index, histogram := range counters.latencies {
		latency := summarizeHistogram(histogram)
		latency.Operation, latency.ErrorCount = operationNames[index], counters.errorCounts[index]
		result.Operations = append(result.Operations, latency)
		result.ErrorCount += latency.ErrorCount
		callCount += float64(latency.Count - latency.ErrorCount)
	}
	result.CallsPerSecond = divideOrZero(callCount, elapsed.Seconds())
	result.CPUMicrosecondsPerCall = divideOrZero(float64(cpuTime.Microseconds()), callCount)
	pointWrites := newHistogram()
	for _, histogram := range counters.latencies[:operationRangeDelete] {
		pointWrites.Merge(histogram)
	}
	writes, reads := summarizeHistogram(pointWrites), result.Operations[operationRead]
	result.WriteP50Ms, result.WriteP99Ms, result.ReadP50Ms, result.ReadP99Ms = writes.P50Ms, writes.P99Ms, reads.P50Ms, reads.P99Ms
	result.LongestWriteMs = max(writes.MaxMs, result.Operations[operationRangeDelete].MaxMs)
	result.SendDelayP99Ms = summarizeHistogram(counters.sendDelays).P99Ms
	result.RowsPerRead = divideOrZero(float64(counters.readRowCount), float64(reads.Count-reads.ErrorCount))
	return result
}

// Window measures the calls that end while it is open. Windows may overlap.
type Window struct {
	runner       *Runner
	counters     *counters
	startTime    time.Time
	startCPUTime time.Duration
}

// StartWindow opens a window.
func (runner *Runner) StartWindow() *Window {
	runner.windowMutex.Lock()
	defer runner.windowMutex.Unlock()
	runner.collectCounters()
	window := &Window{runner: runner, counters: newCounters(), startTime: time.Now()}
	runner.windows = append(runner.windows, window)
	return window
}

// StartCPUWindow opens a window for StopWithCPU.
func (runner *Runner) StartCPUWindow(ctx context.Context) (*Window, error) {
	cpuTime, err := runner.database.GetCPUTime(ctx)
	window := runner.StartWindow()
	window.startCPUTime = cpuTime
	return window, err
}

// collectCounters moves the streams' counters to the open windows. The caller holds windowMutex.
func (runner *Runner) collectCounters() {
	for _, stream := range runner.streams {
		recent := stream.takeCounters()
		for _, window := range runner.windows {
			window.counters.addCounters(recent)
		}
	}
}

func (window *Window) closeWindow() (elapsed time.Duration) {
	runner := window.runner
	runner.windowMutex.Lock()
	defer runner.windowMutex.Unlock()
	runner.collectCounters()
	runner.windows = slices.DeleteFunc(runner.windows, func(other *Window) bool { return other == window })
	return time.Since(window.startTime)
}

// GetMeasurement returns the results so far, and leaves the window open.
func (window *Window) GetMeasurement() Measurement {
	window.runner.windowMutex.Lock()
	defer window.runner.windowMutex.Unlock()
	window.runner.collectCounters()
	return window.counters.summarizeCalls(time.Since(window.startTime), 0)
}

// Stop closes the window.
func (window *Window) Stop() Measurement {
	return window.counters.summarizeCalls(window.closeWindow(), 0)
}

// StopWithCPU closes a window from StartCPUWindow. After an error, only the CPU figures are missing.
func (window *Window) StopWithCPU(ctx context.Context) (Measurement, error) {
	elapsed := window.closeWindow()
	cpuTime, err := window.runner.database.GetCPUTime(ctx)
	if err != nil {
		return window.counters.summarizeCalls(elapsed, 0), err
	}
	return window.counters.summarizeCalls(elapsed, cpuTime-window.startCPUTime), nil
}

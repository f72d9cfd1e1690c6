package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// DefaultReadBackTime replaces a Schedule.ReadBackTime of zero.
const DefaultReadBackTime = 30 * time.Second

// Schedule is the timing of Run.
type Schedule struct {
	// WarmUp is checked but not measured.
	WarmUp, Duration time.Duration
	// ReadBackTime limits the reading of the checked tenants after the load.
	ReadBackTime time.Duration
	// SkipsCPU leaves the CPU figures at zero. Each of the three readings calls every node.
	SkipsCPU bool
	// OnProgress, if set, is called about once a second.
	OnProgress func(Progress)
	// OnReadBack, if set, is called when the load has ended.
	OnReadBack func()
}

// Progress describes the last second of a run.
type Progress struct {
	Measurement
	Elapsed        time.Duration
	IsWarmUp       bool
	ViolationCount int
}

// Report is the result of Run.
type Report struct {
	Profile string `json:"profile"`
	Seed    uint64 `json:"seed"`
	// OfferedRate is zero for a saturating run.
	OfferedRate float64 `json:"offered_rows_per_second"`
	Measurement
	ViolationCount int   `json:"violation_count"`
	Check          Check `json:"check"`
	// IsReadBackComplete is false if some rows of the checked tenants were not read after the run.
	IsReadBackComplete bool `json:"read_back_complete"`
	// FailedCalls lists the first ones, including those of the warm-up.
	FailedCalls []FailedCall `json:"failed_calls,omitempty"`
	// Feed is nil for a run without feeds.
	Feed *FeedReport `json:"feed,omitempty"`
}

type unmeasuredDatabase struct{ Database }

func (unmeasuredDatabase) GetCPUTime(context.Context) (time.Duration, error) { return 0, nil }

// Run generates load for the scheduled time or until ctx ends, then reads back the checked
// tenants. If that or the CPU measurement fails, it returns both a report and an error.
func Run(ctx context.Context, database Database, config Config, schedule Schedule) (*Report, error) {
	// An interrupted run is still completed and checked.
	finishContext := context.WithoutCancel(ctx)
	runner, err := NewRunner(finishContext, database, config)
	if err != nil {
		return nil, err
	}
	if schedule.SkipsCPU {
		runner.database = unmeasuredDatabase{database}
	}
	defer runner.Close()
	if _, err := runner.database.GetCPUTime(ctx); err != nil {
		return nil, fmt.Errorf("read the servers' CPU time: %w", err)
	}
	feeds, err := runner.startFeeds(finishContext, database)
	if err != nil {
		return nil, err
	}
	if schedule.WarmUp > 0 {
		runner.StartLoad()
		runner.reportProgress(ctx, schedule, true, schedule.WarmUp)
	}
	window, startError := runner.StartCPUWindow(finishContext)
	feeds.isMeasuring.Store(true)
	if schedule.WarmUp == 0 {
		runner.StartLoad()
	}
	runner.reportProgress(ctx, schedule, false, schedule.Duration)
	runner.StopLoad()
	measurement, stopError := window.StopWithCPU(finishContext)
	feedReport, feedError := feeds.stopFeeds(measurement.Seconds)
	if schedule.OnReadBack != nil {
		schedule.OnReadBack()
	}
	deadline := time.Now().Add(cmp.Or(schedule.ReadBackTime, DefaultReadBackTime))
	_, verifyError := runner.VerifyRows(finishContext, VerifyOptions{Deadline: deadline})
	isComplete := verifyError == nil && time.Now().Before(deadline)
	check := runner.Close()
	return &Report{
		Profile: config.Profile, Seed: config.Seed, OfferedRate: config.Rate, Feed: feedReport, FailedCalls: runner.failedCalls.listCalls(),
		Measurement: measurement, ViolationCount: check.ViolationCount, Check: check, IsReadBackComplete: isComplete,
	}, errors.Join(startError, stopError, verifyError, feedError)
}

func (runner *Runner) reportProgress(ctx context.Context, schedule Schedule, isWarmUp bool, duration time.Duration) {
	startTime := time.Now()
	for elapsed := time.Duration(0); elapsed < duration && ctx.Err() == nil; {
		elapsed = min(elapsed+time.Second, duration)
		window := runner.StartWindow()
		_ = SleepFor(ctx, time.Until(startTime.Add(elapsed))) // The loop checks ctx.
		measurement := window.Stop()
		if schedule.OnProgress != nil {
			schedule.OnProgress(Progress{measurement, elapsed, isWarmUp, runner.recorder.getReport().ViolationCount})
		}
	}
}

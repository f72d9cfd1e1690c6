package chaos

import (
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// minPhaseRowCount is how many rows each phase of a short run acknowledges, however slow the machine is.
const minPhaseRowCount = 100

// SustainLoad is MeasureLoad for a phase whose results another window covers.
func (harness *Harness) SustainLoad(duration time.Duration) { harness.MeasureLoad(duration) }

// MeasureLoad returns the results of the calls that end within duration. A short run continues until it has minPhaseRowCount rows.
func (harness *Harness) MeasureLoad(duration time.Duration) workload.Measurement {
	return harness.measureLoadUntil(duration, "rows are acknowledged", func(measurement workload.Measurement) bool {
		return !harness.IsShort || measurement.RowCount >= minPhaseRowCount
	})
}

// measureLoadUntil measures for minDuration, and then until isComplete holds.
func (harness *Harness) measureLoadUntil(minDuration time.Duration, condition string,
	isComplete func(workload.Measurement) bool,
) workload.Measurement {
	window := harness.Runner.StartWindow()
	harness.Sleep(minDuration)
	harness.WaitUntil(condition, recoveryTimeout, func() error {
		if current := window.GetMeasurement(); !isComplete(current) {
			return fmt.Errorf("the load has %d rows and %d errors; the last error is: %s", current.RowCount, current.ErrorCount, current.LastError)
		}
		return nil
	})
	return window.Stop()
}

// waitForCount waits until getCount returns at least minimum.
func (harness *Harness) waitForCount(condition string, getCount func() int64, minimum int64) {
	harness.WaitUntil(condition, recoveryTimeout, func() error {
		if actual := getCount(); actual < minimum {
			return fmt.Errorf("the count is %d, expected at least %d", actual, minimum)
		}
		return nil
	})
}

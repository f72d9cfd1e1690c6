package chaos

import (
	"fmt"
	"time"
)

func init() {
	registerScenario(Scenario{
		Name: "overload-recovery", Summary: "Twice the peak load for 14 s, between loads of 70%: 90% of peak served, normal latency 2 s later",
		Run: runOverloadRecovery,
	})
}

func runOverloadRecovery(harness *Harness) {
	const normalShare, overloadFactor, recoverySeconds = 0.7, 2, 2
	peakRate, recordLaterPeak := harness.startOverloadCluster(overloadFactor)
	harness.Runner.SetRate(normalShare * peakRate)
	harness.Sleep(2 * time.Second)
	before := harness.MeasureLoad(3 * time.Second)
	harness.RecordMetric("before_write_p99_ms", before.WriteP99Ms)
	harness.Runner.SetRate(overloadFactor * peakRate)
	during := harness.MeasureLoad(harness.getDuration(14 * time.Second))
	harness.Runner.SetRate(normalShare * peakRate)
	for second := range recoverySeconds {
		harness.RecordMetric(fmt.Sprintf("second_%d_write_p99_ms", second+1), harness.MeasureLoad(time.Second).WriteP99Ms)
	}
	after := harness.MeasureLoad(3 * time.Second)

	harness.ExpectTimedAtLeast("acknowledged_share_of_peak", during.RowsPerSecond/peakRate, 0.9)
	harness.RecordMetric("refused_call_count", float64(during.OverloadedCount))
	harness.RecordMetric("cutoff_timeout_count", float64(during.CutoffTimeoutCount))
	harness.ExpectAtMost("other_error_count", float64(during.ErrorCount-during.OverloadedCount-during.CutoffTimeoutCount), 0)
	harness.ExpectTimedAtMost("after_write_p99_ms", after.WriteP99Ms, 2*before.WriteP99Ms)
	harness.ExpectTimedAtMost("after_error_count", float64(after.ErrorCount), 0)
	recordLaterPeak()
}

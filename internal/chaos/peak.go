package chaos

import (
	"cmp"
	"slices"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// newBenchmarkConfig returns the unmodified messaging profile, with the settings that let a steady state fit the disk.
func (harness *Harness) newBenchmarkConfig() ClusterConfig {
	config := harness.NewClusterConfig()
	if harness.IsShort && !harness.needsSaturation {
		return config
	}
	config.Load = workload.NewConfig()
	config.Load.Seed, config.Load.TenantCount, config.Load.Retention = harness.Seed, 6000, time.Minute
	config.NodeMemoryBytes, config.Settings = 2<<30, []string{"--history=30s", "--erasure-deadline=2m"}
	return config
}

// startClusterAtPeak starts a cluster and returns its peak: the rows per second that it
// acknowledges with config.Load.Concurrency calls in flight, after a warm-up. Options.Rate replaces the measurement.
func (harness *Harness) startClusterAtPeak(config ClusterConfig) float64 {
	harness.StartCluster(config)
	return harness.measurePeak(config.Load)
}

// selectRate returns Options.LoadShare of the peak, or else Options.Rate, or else defaultRate.
func (harness *Harness) selectRate(load workload.Config, defaultRate float64) float64 {
	if harness.LoadShare > 0 {
		return harness.LoadShare * harness.measurePeak(load)
	}
	return cmp.Or(harness.Rate, defaultRate)
}

// measurePeak takes load.Rate for the peak in a short run, unless the scenario needs a saturated node.
func (harness *Harness) measurePeak(load workload.Config) (peakRate float64) {
	if peakRate = harness.Rate; harness.IsShort && peakRate == 0 && !harness.needsSaturation {
		peakRate = load.Rate
	}
	if peakRate == 0 {
		peakRate = harness.saturateCluster(load, 10*time.Second)
	}
	if peakRate < 1 {
		harness.Abort("the cluster acknowledged %.1f rows/s under saturating load", peakRate)
	}
	harness.RecordMetric("peak_rows_per_second", peakRate)
	return peakRate
}

// saturateCluster returns the rows per second of the 5 s after warmUpTime.
func (harness *Harness) saturateCluster(load workload.Config, warmUpTime time.Duration) float64 {
	harness.PrintProgress("measuring the peak load")
	load.Rate = 0
	harness.StartLoad(load)
	defer harness.closeRunner()
	harness.Sleep(warmUpTime)
	return harness.MeasureLoad(5 * time.Second).RowsPerSecond
}

// startLoadAt starts load at rate, and lets it settle.
func (harness *Harness) startLoadAt(load workload.Config, rate float64) {
	load.Rate = rate
	harness.StartLoad(load)
	harness.SustainLoad(selectSize(harness, 3*time.Second, 300*time.Millisecond))
}

// getPercentile sorts values and returns the one at fraction of their count.
func getPercentile[Value float64 | time.Duration](values []Value, fraction float64) Value {
	slices.Sort(values)
	return values[min(int(fraction*float64(len(values))), len(values)-1)]
}

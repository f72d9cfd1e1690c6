package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	maxLateWriteWindowMs = 10
	minPurgeCount        = 10
	purgeRaceSkew        = 200 * time.Millisecond
	// largePurgeRaceSkew exceeds --max-clock-offset.
	largePurgeRaceSkew = 2 * time.Second
)

func init() {
	registerScenario(Scenario{
		Name: "purge-race", Summary: "A purge removes every earlier write, and neither leader kills nor clock skew widen its late-write window",
		Run: runPurgeRace, HasShortForm: true,
	})
}

// purgeTarget is a span that the load writes to.
type purgeTarget struct {
	name          string
	getSpan       func(*workload.Runner) client.Span
	crossesShards bool
}

var purgeTargets = []purgeTarget{
	{"one_shard", (*workload.Runner).GetHottestChannel, false},
	{"across_shards", (*workload.Runner).GetHottestTenant, true},
}

// newPurgeConfig returns a load without range deletes of its own, with a third of its writes in
// one channel, and a short history in the checker.
func (harness *Harness) newPurgeConfig() ClusterConfig {
	config := harness.NewClusterConfig()
	config.Settings = append(config.Settings, "--disable-balancing") // A split by load would divide the channel.
	config.Load.Rate /= 2
	config.Load.TenantCount, config.Load.HotChannelShare, config.Load.CrossShardShare = 50, 0.33, 0.1
	config.Load.RowsPerRangeDelete, config.Load.AuditHistory = 0, time.Second
	return config
}

// purgeRepeatedly starts the load, and purges target from purgerCount goroutines while
// injectFaults runs. getCutoff returns zero for the default cutoff. It returns the checker's report
// and the duration of the purges.
func (harness *Harness) purgeRepeatedly(load workload.Config, target purgeTarget, purgerCount int,
	getCutoff func() (client.Timestamp, error), injectFaults func(),
) (workload.Check, time.Duration) {
	harness.StartLoad(load)
	runner, span := harness.Runner, target.getSpan(harness.Runner)
	keys := keyspan.Span{Start: span.Start, End: span.End}
	if _, first := harness.FindLeader(span.Start); first.GetKeySpan().ContainsSpan(keys) == target.crossesShards {
		harness.Abort("the target %s is %s, and its first shard is %s", target.name, keys, first.GetKeySpan())
	}
	window, startTime := runner.StartWindow(), time.Now()
	ctx, cancel := context.WithCancel(harness.Context)
	var purgers sync.WaitGroup
	var purgeCount, timeoutCount atomic.Int64
	stopPurgers := func() {
		cancel()
		purgers.Wait()
	}
	defer stopPurgers() // injectFaults may abort the run.
	for range purgerCount {
		purgers.Go(func() {
			for workload.SleepFor(ctx, selectSize(harness, 10*time.Millisecond, 30*time.Millisecond)) == nil {
				cutoff, err := getCutoff()
				if err == nil {
					_, err = runner.DeleteRange(harness.Context, span, cutoff)
				}
				switch {
				case err == nil:
					purgeCount.Add(1)
				case errors.Is(err, client.ErrCutoffTimeout):
					timeoutCount.Add(1)
				default:
					harness.ReportFailure("purge %s: %v", keys, err)
					return
				}
			}
		})
	}
	injectFaults()
	harness.waitForCount("purges are acknowledged", purgeCount.Load, minPurgeCount)
	stopPurgers()
	duration := time.Since(startTime)
	harness.ExpectTimedAtMost("purger_cutoff_timeout_count", float64(timeoutCount.Load()), 0)
	harness.ExpectNoErrors(window.Stop())
	harness.RestoreCluster()
	return harness.FinishLoad(), duration
}

// killHottestLeaders kills and restarts the leader of the hottest channel, count times.
func (harness *Harness) killHottestLeaders(count int) {
	for range count {
		harness.SustainLoad(selectSize(harness, time.Second, 200*time.Millisecond))
		leader := harness.FindHottestLeader()
		harness.PrintProgress("killing node %d", leader.ID)
		harness.KillNodes(leader)
		harness.SustainLoad(selectSize(harness, time.Second, 200*time.Millisecond))
		harness.RestartNodes(leader)
		harness.WaitUntilHealthy()
	}
}

// runPurgeRace measures the late-write window. The checker verifies that a write acknowledged
// before a purge is removed, and that a write sent after its acknowledgement survives.
func runPurgeRace(harness *Harness) {
	config := harness.newPurgeConfig()
	config.Load.RecordsLateWrites = true
	harness.StartCluster(config)
	duration := selectSize(harness, 8*time.Second, 500*time.Millisecond)
	// The worst case: most writes get their timestamps from the one clock that is behind.
	skewClocks := func(offset time.Duration) {
		for _, node := range harness.ListOtherNodes(harness.FindHottestLeader()) {
			harness.SetClockOffset(node, offset)
		}
		harness.SustainLoad(duration)
	}
	conditions := []struct {
		name         string
		injectFaults func()
	}{
		{"steady", func() { harness.SustainLoad(duration) }},
		{"clock_skew", func() { skewClocks(purgeRaceSkew) }},
		{"leader_kills", func() { harness.killHottestLeaders(selectSize(harness, 4, 1)) }},
		{"large_clock_skew", func() { skewClocks(largePurgeRaceSkew) }},
	}
	for _, condition := range conditions {
		for _, target := range purgeTargets {
			name := fmt.Sprintf("%s_%s", target.name, condition.name)
			harness.PrintProgress("purging: %s", name)
			check, _ := harness.purgeRepeatedly(config.Load, target, selectSize(harness, 4, 2), func() (client.Timestamp, error) { return 0, nil }, condition.injectFaults)
			windows := slices.Sorted(slices.Values(check.LateWriteWindows))
			harness.ExpectTimedAtLeast(name+"_purge_count", float64(len(windows)), 300)
			harness.ExpectTimedAtLeast(name+"_removed_row_count", float64(check.RemovedRowCount), 1000)
			if len(windows) > 0 {
				harness.ExpectTimedAtMost(name+"_window_p99_ms", convertToMilliseconds(windows[len(windows)*99/100]), maxLateWriteWindowMs)
				harness.RecordMetric(name+"_window_max_ms", convertToMilliseconds(windows[len(windows)-1]))
			}
		}
	}
}

package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// startTrace observes the first node until stop is called. metrics has a line "second name value" for each value that has changed
// within a second, counted from startTime. profile is a CPU profile of the middle of duration, or empty if the node did not answer.
func (sampler *nodeSampler) startTrace(ctx context.Context, startTime time.Time, duration time.Duration) (stop func() (metrics, profile []byte)) {
	const profileSeconds = 5
	var metrics, profile []byte
	var group sync.WaitGroup
	address := sampler.nodes[0].Address
	ctx, cancel := context.WithCancel(ctx)
	group.Go(func() {
		if workload.SleepFor(ctx, time.Until(startTime)+(duration-profileSeconds*time.Second)/2) == nil {
			profile, _ = sampler.fetchPage(ctx, address, fmt.Sprint("/debug/pprof/profile?seconds=", profileSeconds))
		}
	})
	group.Go(func() {
		previous := map[string]float64{}
		for workload.SleepFor(ctx, time.Second) == nil {
			values, _ := sampler.fetchMetrics(ctx, address) // A fault leaves a gap.
			second := time.Since(startTime).Seconds()
			for _, name := range listNames(values) {
				if values[name] != previous[name] && !strings.Contains(name, "_bucket{") {
					metrics, previous[name] = fmt.Appendf(metrics, "%.1f %s %.9g\n", second, name, values[name]), values[name]
				}
			}
		}
	})
	return func() ([]byte, []byte) {
		cancel()
		group.Wait()
		return metrics, profile
	}
}

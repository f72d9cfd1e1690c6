package chaos

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wilvane/tidemark/client"
)

const minTiesPerMinute = 10_000

func init() {
	registerScenario(Scenario{
		Name: "ties", Summary: "Rows whose timestamp equals a purge's cutoff are removed, and the next ones are not, through leader kills",
		Run: runTies, HasShortForm: true,
	})
}

func runTies(harness *Harness) {
	config := harness.newPurgeConfig()
	harness.StartCluster(config)
	for _, target := range purgeTargets {
		harness.PrintProgress("purging: %s", target.name)
		source := &tieSource{harness: harness}
		check, duration := harness.purgeRepeatedly(config.Load, target, selectSize(harness, 8, 2), source.takeCutoff, func() {
			harness.killHottestLeaders(selectSize(harness, 5, 1))
			harness.WaitUntil("the checker has counted a tie", time.Minute, func() error {
				if harness.Runner.GetCheck().TieCount == 0 {
					return errors.New("it has counted none")
				}
				return nil
			})
		})
		harness.RecordMetric(target.name+"_tie_count", float64(check.TieCount))
		harness.ExpectTimedAtLeast(target.name+"_ties_per_minute", float64(check.TieCount)/duration.Minutes(), minTiesPerMinute)
	}
}

// tieSource hands out the timestamps of recent rows in the hottest channel, each one once.
type tieSource struct {
	harness *Harness
	mutex   sync.Mutex
	// unused is in increasing order, above last.
	unused []client.Timestamp
	last   client.Timestamp
}

// takeCutoff returns zero, the default cutoff, if the channel has no new row.
func (source *tieSource) takeCutoff() (client.Timestamp, error) {
	// Skipping older rows keeps the cutoffs close to the writes in progress.
	const maxUnusedCount = 8
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if harness := source.harness; len(source.unused) == 0 {
		page, err := harness.Client.ScanPage(harness.Context, harness.Runner.GetHottestChannel(), client.ScanOptions{})
		for _, row := range page.Rows {
			if row.Timestamp > source.last {
				source.unused = append(source.unused, row.Timestamp)
			}
		}
		if len(source.unused) == 0 {
			return 0, err
		}
		slices.Sort(source.unused)
		source.unused = slices.Compact(source.unused)
		source.unused = source.unused[max(0, len(source.unused)-maxUnusedCount):]
	}
	source.last, source.unused = source.unused[0], source.unused[1:]
	return source.last, nil
}

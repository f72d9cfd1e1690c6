package compatibility_test

import (
	"fmt"
	"time"

	"github.com/wilvane/tidemark/internal/version"
)

// gateChecks has a check for each gate above the baseline's that shows outside a node. It runs under load, after each step of the
// upgrade, and fails unless the gated behavior is present exactly if isEnabled.
var gateChecks = []struct {
	gate  version.Gate
	check func(upgrade *rollingUpgrade, isEnabled bool) error
}{}

// checkBaselineFeatures runs a command of each feature that the load does not use.
func (upgrade *rollingUpgrade) checkBaselineFeatures() {
	from, prefix := time.Now().UnixNano(), fmt.Sprintf("step/%d/", upgrade.stepCount)
	_, shard := upgrade.FindLeader(nil)
	for _, arguments := range [][]string{
		{"watch", "--all", "--from", fmt.Sprint(from), "--until", fmt.Sprint(from + 1)},
		{"add", prefix + "counter", "1"},
		{"backup", "create", "file://" + upgrade.Cluster.Nodes[0].DataDirectory + "-backups"},
		{"shard", "merge", fmt.Sprint(shard.Id)},
		{"shard", "split", "--hex", fmt.Sprintf("%x", shard.End)}, // The next step merges the same spans.
		{"retention", "set", "--prefix", prefix, "--keep", "1d", "--yes"},
		{"delete-range", "--prefix", prefix, "--name", fmt.Sprint("step-", upgrade.stepCount), "--cutoff-timeout=10s", "--yes"},
		{"purge", "undo", fmt.Sprint("step-", upgrade.stepCount), "--yes"},
		{"get", prefix + "counter"},
	} {
		upgrade.RequireNoError(upgrade.runTidemark(arguments...), "use a feature of the baseline")
	}
}

package compatibility_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLiveUndoOfPolicyAndItsPurgeAtClusterVersion3(t *testing.T) {
	runner, url := startSingleNode(t, "", "--max-version=3"), "file://"+t.TempDir()
	runner.requireSuccess("backup", "schedule", url)
	runner.requireSuccess("backup", "create", url)
	commit := runner.commitWrite("put", "a/1", "value")
	runner.waitForCoverage(url, commit)
	runner.requireSuccess("retention", "set", "--prefix", "a/", "--keep", "1s", "--yes")
	var output struct {
		Purges []struct {
			PurgeID  string `json:"purge_id"`
			PolicyID string `json:"policy_id"`
		}
	}
	runner.waitUntil("the policy has made a purge", func() bool {
		runner.decodeOutput(&output, "purge", "list")
		return len(output.Purges) > 0
	})
	exitCode, _, stderr := runner.runWithInput(strings.NewReader(""), "backup", "restore", url, "--live", "--prefix", "a/",
		"--undo", output.Purges[0].PurgeID, "--undo", output.Purges[0].PolicyID, "--at", strconv.FormatUint(commit, 10), "--yes")
	assert.Zero(t, exitCode, stderr)
}

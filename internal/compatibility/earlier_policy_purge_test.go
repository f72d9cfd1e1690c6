package compatibility_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// undoPolicyAndEarlierPurge returns the exit code of a live restore that names a policy, and its purge from before --at.
func undoPolicyAndEarlierPurge(t *testing.T, nodeFlags ...string) (exitCode int) {
	runner, url := startSingleNode(t, "", nodeFlags...), "file://"+t.TempDir()
	runner.requireSuccess("backup", "schedule", url)
	runner.requireSuccess("backup", "create", url)
	runner.commitWrite("put", "a/1", "value")
	runner.requireSuccess("retention", "set", "--prefix", "a/", "--keep", "1s", "--yes")
	var output struct {
		Purges []struct {
			PurgeID  string `json:"purge_id"`
			PolicyID string `json:"policy_id"`
		}
	}
	runner.waitUntil("the policy has removed a/1", func() bool {
		runner.decodeOutput(&output, "purge", "list")
		return len(output.Purges) > 0 && len(runner.readRows("a/")) == 0
	})
	commit := runner.commitWrite("put", "a/2", "value")
	runner.waitUntil("the policy has removed a/2", func() bool { return len(runner.readRows("a/")) == 0 })
	runner.waitForCoverage(url, commit)
	exitCode, _, _ = runner.runWithInput(strings.NewReader(""), "backup", "restore", url, "--live", "--prefix", "a/",
		"--undo", output.Purges[0].PurgeID, "--undo", output.Purges[0].PolicyID, "--at", strconv.FormatUint(commit, 10), "--yes")
	return exitCode
}

func TestLiveUndoRefusesPolicysPurgeBeforeRestoredTime(t *testing.T) {
	require.Equal(t, exitInvalidInput, undoPolicyAndEarlierPurge(t))
	assert.Equal(t, exitInvalidInput, undoPolicyAndEarlierPurge(t, "--max-version=3"))
}

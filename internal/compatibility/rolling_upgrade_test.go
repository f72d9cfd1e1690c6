package compatibility_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/chaos"
	"github.com/wilvane/tidemark/internal/cli"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/version"
)

// rollingUpgrade runs each node from previousBinary, or from the test's own executable.
type rollingUpgrade struct {
	*chaos.Harness
	previousBinary string
	isUpgraded     map[*local.Node]bool
	stepCount      int
	// The upgraded nodes have the key of the repository at encryptedURL.
	keyPath, encryptedURL string
}

func TestRollingUpgradeFailsNoCall(t *testing.T) {
	previousBinary := buildPreviousCommand(t, "./cmd/tidemark")
	scenario := chaos.Scenario{Name: "rolling-upgrade", Run: func(harness *chaos.Harness) {
		(&rollingUpgrade{Harness: harness, previousBinary: previousBinary, isUpgraded: map[*local.Node]bool{}}).runSteps(t.TempDir())
	}}
	result, err := chaos.RunScenario(t.Context(), scenario, chaos.Options{Seed: 1, IsShort: true, Directory: t.TempDir(), Progress: t.Output()})
	require.NoError(t, err)
	require.Empty(t, result.Failures)
	t.Log(result.Metrics)
}

func (upgrade *rollingUpgrade) runSteps(directory string) {
	upgrade.createEncryptedRepository(directory)
	config := upgrade.NewClusterConfig()
	config.Load.CutoffTimeout = pb.MaxCutoffTimeout // No call may fail, on a machine of any speed.
	config.ConfigureProcess = func(node *local.Node, process *local.Process) {
		if upgrade.isUpgraded[node] {
			process.Arguments = append(process.Arguments, "--backup-keys="+upgrade.keyPath)
		} else {
			process.Arguments[0] = upgrade.previousBinary
		}
	}
	upgrade.StartCluster(config)
	upgrade.StartLoad(config.Load)
	window, nodes, previousVersion := upgrade.Runner.StartWindow(), upgrade.Cluster.Nodes, upgrade.listNodes().ClusterVersion
	hasNewVersion := previousVersion < version.LatestClusterVersion
	upgrade.checkStep("old", previousVersion)

	upgrade.installRelease(true, nodes[:3]...)
	if hasNewVersion && upgrade.runTidemark("upgrade", "finalize", "--yes") == nil {
		upgrade.Abort("the upgrade was finalized while two nodes ran the previous release")
	}
	upgrade.checkStep("mixed", previousVersion)

	upgrade.installRelease(true, nodes[3:]...)
	upgrade.installRelease(false, nodes...)
	upgrade.checkStep("rolled back", previousVersion)

	upgrade.installRelease(true, nodes...)
	upgrade.checkStep("new", previousVersion)

	upgrade.RequireNoError(upgrade.runTidemark("upgrade", "finalize", "--yes"), "finalize the upgrade")
	upgrade.checkStep("finalized", version.LatestClusterVersion)
	if hasNewVersion {
		upgrade.requireRefusedRollback(nodes[0])
		upgrade.checkStep("restarted", version.LatestClusterVersion)
	}

	upgrade.Runner.StopLoad()
	if measurement := window.Stop(); measurement.ErrorCount > 0 {
		upgrade.ReportFailure("%d calls failed; the last error is: %s", measurement.ErrorCount, measurement.LastError)
	}
}

func (upgrade *rollingUpgrade) runTidemark(arguments ...string) error {
	var output strings.Builder
	arguments = append(arguments, "--endpoints", strings.Join(upgrade.Cluster.GetEndpoints(), ","))
	if exitCode := cli.Run(arguments, strings.NewReader(""), &output, &output); exitCode != 0 {
		return fmt.Errorf("%v exited with %d: %s", arguments, exitCode, &output)
	}
	return nil
}

func (upgrade *rollingUpgrade) listNodes() (response *pb.ListNodesResponse) {
	upgrade.WaitUntil("the directory confirms the nodes", time.Minute, func() (err error) {
		response, err = pb.NewFleetClient(upgrade.Connection).ListNodes(upgrade.Context, &pb.ListNodesRequest{})
		if response.GetIsUnconfirmed() {
			return errors.New("the list is unconfirmed")
		}
		return err
	})
	return response
}

func (upgrade *rollingUpgrade) checkStep(name string, expectedVersion uint32) {
	upgrade.PrintProgress("checking the step %q", name)
	upgrade.stepCount++
	upgrade.SustainLoad(time.Second)
	if actual := upgrade.listNodes().ClusterVersion; actual != expectedVersion {
		upgrade.Abort("step %q has cluster version %d, expected %d", name, actual, expectedVersion)
	}
	upgrade.checkBaselineFeatures()
	for _, gated := range gateChecks {
		upgrade.RequireNoError(gated.check(upgrade, gated.gate.IsEnabled(expectedVersion)), "check a gate in the step "+name)
	}
}

func (upgrade *rollingUpgrade) stopNode(node *local.Node) {
	ctx, cancel := context.WithTimeout(upgrade.Context, 2*time.Minute)
	defer cancel()
	upgrade.ExpectExit(node)
	upgrade.RequireNoError(node.Stop(ctx), "stop a node")
}

// installRelease restarts nodes one at a time.
func (upgrade *rollingUpgrade) installRelease(isUpgraded bool, nodes ...*local.Node) {
	for _, node := range nodes {
		upgrade.stopNode(node)
		upgrade.isUpgraded[node] = isUpgraded
		upgrade.RestartNodes(node)
		upgrade.WaitUntil("the node has reported its release", time.Minute, func() error {
			if actual := upgrade.listNodes().Nodes[node.ID-1].MaxVersion; isUpgraded && actual != version.LatestClusterVersion {
				return fmt.Errorf("node %d has reported cluster version %d", node.ID, actual)
			}
			return nil
		})
		upgrade.SustainLoad(0)
	}
}

// requireRefusedRollback requires that the previous release exits without a change to any file, and starts this one again.
func (upgrade *rollingUpgrade) requireRefusedRollback(node *local.Node) {
	upgrade.stopNode(node)
	expectedTimes := upgrade.readModificationTimes(node)
	upgrade.isUpgraded[node] = false
	upgrade.RequireNoError(upgrade.Cluster.StartProcess(node), "start the previous release")
	upgrade.WaitUntil("the previous release has refused the data directory", time.Minute, func() error {
		if exit := fmt.Sprint(node.GetExitError()); !strings.Contains(exit, "upgrade the binary") {
			return fmt.Errorf("the exit error is %s", exit)
		}
		return nil
	})
	if actualTimes := upgrade.readModificationTimes(node); !maps.Equal(expectedTimes, actualTimes) {
		upgrade.Abort("the previous release has changed files: expected %v, actual %v", expectedTimes, actualTimes)
	}
	upgrade.installRelease(true, node)
}

func (upgrade *rollingUpgrade) readModificationTimes(node *local.Node) map[string]int64 {
	times := map[string]int64{}
	upgrade.RequireNoError(filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			times[path] = info.ModTime().UnixNano()
		}
		return err
	}), "list a data directory")
	return times
}

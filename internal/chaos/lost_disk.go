package chaos

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name: "old-disk", Summary: "A node with an old copy of its disk cannot help elect a leader that lacks an acknowledged write",
		Run: runOldDisk, HasShortForm: true,
	})
	registerScenario(Scenario{
		Name: "empty-disk", Summary: "A node with an empty disk has no vote, joins under a new ID and is rebuilt",
		Run: runEmptyDisk, HasShortForm: true,
	})
}

// probeKey is outside the load's keys.
var probeKey = []byte("probe")

func (harness *Harness) putProbe(value string) {
	_, err := harness.Client.Put(harness.Context, probeKey, []byte(value))
	harness.RequireNoError(err, "put the probe")
}

func (harness *Harness) expectProbe(expected string) {
	result, err := harness.Client.Get(harness.Context, probeKey, client.ReadOptions{})
	harness.checkProbe(expected, result, err)
}

// expectProbeInSuccessor is expectProbe after a recovery. If the client has not met the successor yet, exactly one call fails.
func (harness *Harness) expectProbeInSuccessor(expected string) {
	result, err := harness.Client.Get(harness.Context, probeKey, client.ReadOptions{})
	if errors.Is(err, client.ErrClusterReplaced) {
		harness.expectProbe(expected)
	} else {
		harness.checkProbe(expected, result, err)
	}
}

func (harness *Harness) checkProbe(expected string, result client.GetResult, err error) {
	harness.RequireNoError(err, "get the probe")
	if actual := string(result.Row.Value); actual != expected {
		harness.ReportFailure("the probe is %q, expected %q", actual, expected)
	}
}

// expectNoAnswer fails the run if a latest read of the probe succeeds within a few election timeouts.
func (harness *Harness) expectNoAnswer() {
	ctx, cancel := context.WithTimeout(harness.Context, selectSize(harness, 5*time.Second, 2*time.Second))
	defer cancel()
	if result, err := harness.Client.Get(ctx, probeKey, client.ReadOptions{}); err == nil {
		harness.ReportFailure("a read returned %q from a shard that has no safe quorum", result.Row.Value)
	}
}

// replaceDisks restarts nodes with empty data directories, and waits until they have new IDs.
func (harness *Harness) replaceDisks(nodes ...*local.Node) {
	harness.KillNodes(nodes...)
	for _, node := range nodes {
		harness.WipeDisk(node)
	}
	harness.RestartNodes(nodes...)
}

// loseAcknowledgedWrite has three nodes acknowledge a write. It then damages the disk of one and
// cuts off the other two, so that the reachable majority lacks the write. It returns those two.
func (harness *Harness) loseAcknowledgedWrite(victim *local.Node, damageDisk func(*local.Node)) (holders []*local.Node) {
	others := harness.DrawNodes(4, victim)
	holders, lagging := others[:2], others[2:]
	harness.putProbe("old")
	harness.IsolateNodes(lagging...)
	harness.putProbe("new")
	harness.Sleep(selectSize(harness, time.Second, 0))

	harness.PrintProgress("damaging the disk of node %d and cutting off nodes %d and %d", victim.ID, holders[0].ID, holders[1].ID)
	harness.KillNodes(victim)
	damageDisk(victim)
	// The old partition ends only when the new one is in place.
	harness.IsolateNodes(holders...)
	for _, node := range append([]*local.Node{victim}, lagging...) {
		harness.GetFaults(node).BlockedSenders.Replace(holders[0].ID, holders[1].ID)
		harness.GetFaults(node).BlockedReceivers.Replace(holders[0].ID, holders[1].ID)
	}
	harness.setDown(true, holders...)
	harness.LaunchNodes(victim)
	harness.expectNoAnswer()
	return holders
}

// expectRecoveryAdvice checks that status names the missing nodes, and that recover asks first.
func (harness *Harness) expectRecoveryAdvice(missing []*local.Node) {
	harness.WaitForStatus("the shards wait for a recovery", func(status *pb.ClusterStatus) error {
		for _, shard := range status.Shards {
			if !shard.NeedsRecovery || len(shard.MissingNodeIds) != len(missing) {
				return fmt.Errorf("shard status is %v", shard)
			}
		}
		return nil
	})
	if output, _ := harness.RunCommand("", "status"); !strings.Contains(output, "tidemark recover") {
		harness.ReportFailure("status does not explain the wait: %s", output)
	}
	if output, err := harness.RunCommand("no\n", "recover"); err == nil || !strings.Contains(output, "RISK") {
		harness.ReportFailure("recover does not state its risk and stop when it is declined: %s", output)
	}
}

func runOldDisk(harness *Harness) {
	config := harness.NewClusterConfig()
	config.Settings = []string{disableBalancing}
	harness.StartClusterWithLoad(config)
	victim := harness.DrawNodes(1)[0]
	harness.KillNodes(victim)
	harness.BackUpDisk(victim)
	harness.RestoreCluster()

	missing := harness.loseAcknowledgedWrite(victim, harness.RestoreDisk)
	harness.expectRecoveryAdvice(missing)
	harness.expectNoAnswer()
	harness.RestoreCluster()
	harness.expectProbe("new")

	harness.PrintProgress("killing two nodes, and restarting a third with its disk intact")
	nodes := harness.DrawNodes(3)
	missing, victim = nodes[:2], nodes[2]
	harness.KillNodes(missing...)
	harness.putProbe("three replicas")
	harness.KillNodes(victim)
	startTime := time.Now()
	harness.RestartNodes(victim)
	harness.PrintProgress("node %d is verified", victim.ID)
	harness.expectProbe("three replicas")
	harness.RecordMetric("unattended_recovery_ms", convertToMilliseconds(time.Since(startTime)))

	harness.PrintProgress("rebooting the third node, which then needs 'tidemark recover'")
	harness.putProbe("before the reboot")
	harness.KillNodes(victim)
	harness.RequireNoError(harness.Cluster.RemoveWitness(victim), "remove a witness")
	harness.LaunchNodes(victim)
	harness.expectRecoveryAdvice(missing)
	if output, err := harness.RunCommand("", "recover", "--yes"); err != nil {
		harness.Abort("recover failed: %v: %s", err, output)
	}
	harness.expectProbeInSuccessor("before the reboot")

	harness.PrintProgress("replacing the two disks that the successor excludes")
	harness.replaceDisks(missing...)
	if output, err := harness.RunCommand("", "recover", "finish", "--yes"); err != nil {
		harness.Abort("recover finish failed: %v: %s", err, output)
	}
}

func runEmptyDisk(harness *Harness) {
	config := harness.NewClusterConfig()
	config.Settings = []string{"--repair-delay=1s"}
	harness.StartClusterWithLoad(config)
	victim := harness.DrawNodes(1)[0]
	oldID := victim.ID
	harness.loseAcknowledgedWrite(victim, harness.WipeDisk)
	harness.setDown(true, victim)
	harness.RestoreCluster()
	harness.expectProbe("new")
	if victim.ID == oldID {
		harness.ReportFailure("node %d kept its ID with an empty disk", oldID)
	}

	harness.PrintProgress("replacing two disks at once")
	window, startTime := harness.Runner.StartWindow(), time.Now()
	harness.replaceDisks(harness.DrawNodes(2)...)
	harness.WaitUntilHealthy()
	harness.RecordMetric("rebuild_seconds", time.Since(startTime).Seconds())
	measurement := window.Stop()
	harness.RecordMetric("rebuild_longest_write_ms", measurement.LongestWriteMs)
	harness.ExpectNoErrors(measurement)
	harness.expectProbe("new")
}

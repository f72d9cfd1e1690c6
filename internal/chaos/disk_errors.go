package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

func init() {
	for _, scenario := range []Scenario{
		{Name: "failed-fsync", Summary: "A failed fsync stops the node, and loses nothing acknowledged", Run: runFailedSync},
		{Name: "corrupt-table", Summary: "A corrupt table is detected, never served, and rebuilt from peers", Run: runCorruptTable},
		{Name: "corrupt-log", Summary: "A corrupt log is detected, never served, and refilled from peers", Run: runCorruptLog},
		{Name: "corrupt-manifest", Summary: "A node with a corrupt manifest starts, and is rebuilt from peers", Run: runCorruptManifest},
		{Name: "three-corrupt-disks", Summary: "A shard that knows it may have lost writes waits for 'tidemark recover'", Run: runThreeCorruptDisks},
		{Name: "full-disk", Summary: "A full disk refuses puts, while reads, purges and reclamation go on", Run: runFullDisk},
		{Name: "slow-disks", Summary: "Leaders are elected even if every sync on every node takes seconds", Run: runSlowDisks},
	} {
		scenario.HasShortForm = scenario.Name != "slow-disks"
		registerScenario(scenario)
	}
}

// minNodeMemoryBytes gives a node the smallest write buffers and log.
const minNodeMemoryBytes = 64 << 20

// waitForExit waits until the node's process has ended by itself.
func (harness *Harness) waitForExit(node *local.Node) {
	harness.WaitUntil("the node exits", recoveryTimeout, func() error {
		if node.GetExitError() == nil {
			return errors.New("it still runs")
		}
		return nil
	})
}

func (harness *Harness) expectLogText(node *local.Node, expected string) {
	content, err := os.ReadFile(node.LogPath)
	harness.RequireNoError(err, "read a node's log")
	if !bytes.Contains(content, []byte(expected)) {
		harness.ReportFailure("%s does not mention %q", node.LogPath, expected)
	}
}

func runFailedSync(harness *Harness) {
	config := harness.NewClusterConfig()
	config.LosesUnsyncedWrites = true
	harness.StartClusterWithLoad(config)
	for _, nodes := range [][]*local.Node{{harness.FindHottestLeader()}, harness.Cluster.Nodes} {
		window := harness.Runner.StartWindow()
		harness.PrintProgress("failing the syncs of %d nodes", len(nodes))
		harness.ExpectExit(nodes...)
		for _, node := range nodes {
			harness.GetFaults(node).FailsSync.Store(true)
		}
		// Once three have stopped, the others may have nothing more to sync.
		harness.WaitUntil("the nodes exit", recoveryTimeout, func() error {
			exitCount := 0
			for _, node := range nodes {
				if node.GetExitError() != nil {
					harness.expectLogText(node, "injected failure")
					exitCount++
				}
			}
			if exitCount == 0 {
				return errors.New("none has")
			}
			return nil
		})
		harness.Sleep(selectSize(harness, 2*time.Second, 200*time.Millisecond))
		harness.KillNodes(nodes...)
		harness.RestoreCluster()
		harness.SustainLoad(selectSize(harness, 2*time.Second, 200*time.Millisecond))
		if len(nodes) == 1 {
			harness.ExpectNoErrors(window.Stop())
		} else {
			harness.ExpectOnlyCutoffTimeouts(window.Stop())
		}
	}
}

// corruptFiles flips a bit every strideBytes in the node's files that match pattern.
func (harness *Harness) corruptFiles(node *local.Node, pattern string, strideBytes int) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	harness.RequireNoError(err, "list files")
	bitCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		harness.RequireNoError(err, "read a file")
		for offset := harness.Random.IntN(strideBytes); offset < len(content); offset += strideBytes {
			content[offset] ^= 1 << harness.Random.IntN(8)
			bitCount++
		}
		harness.RequireNoError(os.WriteFile(path, content, 0o600), "write a file")
	}
	harness.PrintProgress("flipped %d bits in %d files of node %d", bitCount, len(paths), node.ID)
	if bitCount == 0 {
		harness.Abort("no file of node %d that matches %s is large enough to corrupt", node.ID, pattern)
	}
}

// waitForCounter waits until the node's counter has reached minimum.
func (harness *Harness) waitForCounter(node *local.Node, name string, minimum float64) {
	harness.WaitUntil(fmt.Sprintf("%s of node %d is %v", name, node.ID, minimum), recoveryTimeout, func() error {
		if value := harness.SumCounter(name, node); value < minimum {
			return fmt.Errorf("it is %v", value)
		}
		return nil
	})
}

// newFlushingConfig returns a cluster whose write buffers fill about every two seconds.
func (harness *Harness) newFlushingConfig() ClusterConfig {
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings = minNodeMemoryBytes, []string{disableBalancing}
	config.Load.Rate, config.Load.ValueBytes, config.Load.ReadsPerWrite = selectSize(harness, 4000.0, 500), selectSize(harness, 4<<10, 24<<10), 0.02
	config.Load.AuditInterval, config.Load.Concurrency = 200*time.Millisecond, harness.limitConcurrency(4)
	return config
}

func runCorruptTable(harness *Harness) {
	harness.StartClusterWithLoad(harness.newFlushingConfig())
	window := harness.Runner.StartWindow()
	for _, victim := range harness.DrawNodes(selectSize(harness, 2, 1)) {
		harness.waitForCounter(victim, "store_engine_table_bytes", 2<<20)
		harness.KillNodes(victim)
		harness.corruptFiles(victim, filepath.Join(tableDirectoryName, "*.table"), 64<<10)
		harness.LaunchNodes(victim)
		// The victim must answer correctly or not at all, until it has been rebuilt.
		harness.VerifyRows(0)
		harness.waitForCounter(victim, "store_installed_snapshots", 1)
		harness.ExpectAtLeast("corrupt_replica_count", harness.SumCounter("corrupt_replicas_total", victim), 1)
		harness.expectLogText(victim, "corrupt")
		harness.WaitUntilHealthy()
	}
	harness.ExpectNoErrors(window.Stop())
}

func runCorruptManifest(harness *Harness) {
	harness.StartClusterWithLoad(harness.newFlushingConfig())
	window := harness.Runner.StartWindow()
	victims := harness.DrawNodes(2)
	harness.waitForCounter(victims[0], "store_engine_table_bytes", 2<<20)
	harness.KillNodes(victims...)
	for _, victim := range victims {
		harness.corruptFiles(victim, filepath.Join(tableDirectoryName, "MANIFEST"), 256)
	}
	harness.RestartNodes(victims...)
	harness.WaitUntilHealthy()
	for _, victim := range victims {
		harness.expectLogText(victim, "read manifest")
		harness.ExpectAtLeast("installed_snapshot_count", harness.SumCounter("store_installed_snapshots", victim), 1)
	}
	harness.PrintProgress("killing two other nodes, so that every quorum includes the repaired ones")
	harness.KillNodes(harness.DrawNodes(2, victims...)...)
	harness.putProbe("repaired")
	harness.ExpectNoErrors(window.Stop())
}

// runThreeCorruptDisks leaves the fault model, so it has no load whose writes the checker would expect.
func runThreeCorruptDisks(harness *Harness) {
	harness.StartCluster(harness.NewClusterConfig())
	harness.putProbe("on every disk")
	harness.ComputeDigest(0)
	harness.KillNodes(harness.Cluster.Nodes...)
	for _, victim := range harness.DrawNodes(3) {
		harness.corruptFiles(victim, filepath.Join(logDirectoryName, "*.log"), 256)
	}
	harness.LaunchNodes(harness.Cluster.Nodes...)
	harness.expectNoAnswer()
	harness.expectRecoveryAdvice(nil)
	if output, err := harness.RunCommand("", "recover", "--yes"); !strings.Contains(output, "known to have lost data") {
		harness.ReportFailure("recover ended with %v, and does not name the loss: %s", err, output)
	}
	harness.expectProbeInSuccessor("on every disk")
}

func runCorruptLog(harness *Harness) {
	harness.StartClusterWithLoad(harness.NewClusterConfig())
	window := harness.Runner.StartWindow()
	victims := harness.DrawNodes(2)
	harness.waitForCounter(victims[0], "store_log_written_bytes", 256<<10)
	harness.KillNodes(victims...)
	for _, victim := range victims {
		harness.corruptFiles(victim, filepath.Join(logDirectoryName, "*.log"), 64<<10)
	}
	harness.RestartNodes(victims...)
	for _, victim := range victims {
		harness.expectLogText(victim, "corrupt")
	}
	harness.WaitUntilHealthy()

	harness.PrintProgress("killing two other nodes, so that every quorum includes the repaired ones")
	harness.KillNodes(harness.DrawNodes(2, victims...)...)
	harness.putProbe("repaired")
	harness.SustainLoad(selectSize(harness, 3*time.Second, 500*time.Millisecond))
	harness.ExpectNoErrors(window.Stop())
}

// drawBytes returns incompressible content.
func (harness *Harness) drawBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	for index := range content {
		content[index] = byte(harness.Random.Uint32())
	}
	return content
}

func runFullDisk(harness *Harness) {
	config := harness.NewClusterConfig()
	config.NodeMemoryBytes, config.Settings = minNodeMemoryBytes, []string{"--history=5s", "--erasure-deadline=20s"}
	config.Load.Rate, config.Load.AuditHistory = selectSize(harness, 2000.0, 200), 2*time.Second
	config.Load.CutoffTimeout = selectSize(harness, client.DefaultCutoffTimeout, pb.MaxCutoffTimeout) // See CutoffClient.
	harness.StartClusterWithLoad(config)
	capacityBytes := selectSize[int64](harness, 512<<20, 128<<20)
	for _, node := range harness.Cluster.Nodes {
		harness.GetFaults(node).CapacityBytes.Store(capacityBytes)
	}

	harness.PrintProgress("filling the disks")
	value, prefix, putCount := harness.drawBytes(256<<10), []byte("filler/"), 0
	putFiller := func() error {
		putCount++
		_, err := harness.Client.Put(harness.Context, fmt.Appendf(nil, "%s%06d", prefix, putCount), value)
		return err
	}
	for err := putFiller(); !errors.Is(err, client.ErrDiskFull); err = putFiller() {
		harness.RequireNoError(err, "fill the disks")
		if int64(putCount*len(value)) > capacityBytes {
			harness.Abort("%d puts of %d bytes were accepted, above the capacity of %d bytes", putCount, len(value), capacityBytes)
		}
	}
	harness.RecordMetric("accepted_share_of_capacity", float64(putCount*len(value))/float64(capacityBytes))
	hasReadsAndPurges := func(measurement workload.Measurement) bool {
		return measurement.GetLatency("read").Count > 0 && measurement.GetLatency("range_delete").Count > 0
	}
	full := harness.measureLoadUntil(selectSize(harness, 3*time.Second, 500*time.Millisecond), "reads and purges end", hasReadsAndPurges)
	harness.ExpectAtMost("failed_read_count", float64(full.GetLatency("read").ErrorCount), 0)
	harness.ExpectAtMost("failed_range_delete_count", float64(full.GetLatency("range_delete").ErrorCount), 0)
	if result, err := harness.Client.Get(harness.Context, fmt.Appendf(nil, "%s%06d", prefix, 1), client.ReadOptions{}); err != nil || !bytes.Equal(result.Row.Value, value) {
		harness.ReportFailure("a read from a full disk returned %d bytes and the error %v", len(result.Row.Value), err)
	}

	harness.WaitUntil("status names the refused puts", recoveryTimeout, func() error {
		// The log and compactions may have released much space since the first refusal.
		for acceptedBytes := int64(0); putFiller() == nil; acceptedBytes += int64(len(value)) {
			if acceptedBytes > capacityBytes {
				harness.Abort("another %d bytes were accepted, above the capacity of %d bytes", acceptedBytes, capacityBytes)
			}
		}
		if output, err := harness.RunCommand("", "status"); !strings.HasPrefix(output, "DEGRADED") || !strings.Contains(output, "is full") {
			return errors.Join(fmt.Errorf("status prints %q", output), err)
		}
		return nil
	})

	harness.PrintProgress("purging the filler")
	_, err := harness.CutoffClient.DeleteRange(harness.Context, client.NewPrefixSpan(prefix))
	harness.RequireNoError(err, "purge on a full disk")
	elapsed := harness.WaitUntil("half of each disk is free", recoveryTimeout, func() error {
		for _, node := range harness.Cluster.Nodes {
			if usedBytes := measureDirectory(node.DataDirectory); usedBytes > capacityBytes/2 {
				return fmt.Errorf("node %d uses %d bytes", node.ID, usedBytes)
			}
		}
		return nil
	})
	harness.ExpectTimedAtMost("reclamation_seconds", elapsed.Seconds(), 20)
	harness.WaitUntil("puts are accepted again", 5*time.Second, putFiller)

	leader := harness.FindHottestLeader()
	harness.PrintProgress("taking all free space from node %d, as another program might", leader.ID)
	harness.GetFaults(leader).CapacityBytes.Store(1)
	exhausted := harness.measureLoadUntil(selectSize(harness, 5*time.Second, time.Second), "reads and purges end", hasReadsAndPurges)
	harness.ExpectAtMost("exhausted_failed_read_count", float64(exhausted.GetLatency("read").ErrorCount), 0)
}

func runSlowDisks(harness *Harness) {
	const syncDelay = 2 * time.Second
	config := harness.NewClusterConfig()
	config.Load.Rate, config.ClientTimeout = 200, recoveryTimeout
	harness.StartClusterWithLoad(config)
	for _, node := range harness.Cluster.Nodes {
		harness.GetFaults(node).SyncDelay.Store(int64(syncDelay))
	}
	harness.Sleep(2 * syncDelay)
	leader, _ := harness.FindLeader(probeKey)
	harness.PrintProgress("killing node %d", leader.ID)
	harness.KillNodes(leader)
	startTime := time.Now()
	harness.putProbe("after an election")
	harness.RecordMetric("election_seconds", time.Since(startTime).Seconds())

	harness.PrintProgress("rebooting all nodes")
	harness.KillNodes(harness.Cluster.Nodes...)
	harness.RequireNoError(harness.Cluster.RemoveWitnesses(), "remove the witnesses")
	startTime = time.Now()
	harness.LaunchNodes(harness.Cluster.Nodes...)
	harness.expectProbe("after an election")
	harness.RecordMetric("recovery_election_seconds", time.Since(startTime).Seconds())
}

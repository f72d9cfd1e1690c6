package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

const (
	recoveryTimeout = 2 * time.Minute
	verifyTimeout   = 10 * time.Minute
	// disableBalancing is the setting that keeps shards and leaderships where a scenario expects them.
	disableBalancing = "--disable-balancing=true"
)

// Harness is one run of a scenario. It has at most one cluster at a time.
type Harness struct {
	Options
	// Context ends with the run.
	Context context.Context
	Random  *rand.Rand

	// StartCluster sets these four.
	Cluster *local.Cluster
	Client  *client.Client
	// CutoffClient makes the scenario's own calls that need a default cutoff. A busy machine can exceed the
	// default timeout, so a short run allows the maximum. The simulation asserts the default, in virtual time.
	CutoffClient *client.Client
	// extraClients share the load with Client.
	extraClients []*client.Client
	// Connection reaches some node that is up, for the administration services.
	Connection grpc.ClientConnInterface
	// Runner is set by StartLoad. The calls that it sends are checked.
	Runner *workload.Runner

	directory     string
	startTime     time.Time
	clusterCount  int
	buffersWrites bool
	stopTimeline  func()
	// hasShortHistory is set if the cluster collects old versions during the run.
	hasShortHistory bool
	// needsSaturation is set by a scenario whose fault is only reached near the real peak, also in a short run.
	needsSaturation bool

	// mutex guards the fields below, and Progress.
	mutex       sync.Mutex
	result      *Result
	faults      map[*local.Node]*Faults
	connections map[*local.Node]*grpc.ClientConn
	// downNodes were killed or paused on purpose, or are expected to exit.
	downNodes    map[*local.Node]bool
	retiredNodes []*local.Node
}

// ClusterConfig describes a cluster and its load. Start from NewClusterConfig.
type ClusterConfig struct {
	NodeCount, ZoneCount int
	// SplitKeys replace the boundaries that divide the workload into ShardCount shards.
	SplitKeys       [][]byte
	ShardCount      int
	NodeMemoryBytes int64
	// Settings are flags of "tidemark start", such as "--history=30s".
	Settings []string
	// LosesUnsyncedWrites makes each kill a power failure for the contents of files.
	LosesUnsyncedWrites bool
	// ConfigureProcess, if set, may change a node's command line before each start.
	ConfigureProcess func(*local.Node, *local.Process)
	// ClientTimeout limits each call, with its retries.
	ClientTimeout time.Duration
	Load          workload.Config
}

// NewClusterConfig returns five nodes under a messaging load with conditional edits, ten times
// the usual range deletes, and write buffers small enough to be flushed often.
func (harness *Harness) NewClusterConfig() ClusterConfig {
	load := workload.NewConfig()
	load.Seed, load.TenantCount = harness.Seed, selectSize(harness, 1000, 50)
	load.Rate = cmp.Or(harness.Rate, selectSize(harness, 20_000.0, 1000))
	load.Retention, load.RowsPerRangeDelete = 20*time.Second, selectSize(harness, 500, 50)
	load.Concurrency = harness.limitConcurrency(32)
	load.HasConditionalEdits, load.CrossShardShare = true, 0.05
	load.AuditHistory, load.AuditInterval = 20*time.Second, selectSize(harness, 10*time.Millisecond, 50*time.Millisecond)
	return ClusterConfig{
		NodeCount: local.DefaultNodeCount, ShardCount: selectSize(harness, 10, 4), NodeMemoryBytes: 256 << 20,
		ClientTimeout: selectSize(harness, client.DefaultTimeout, recoveryTimeout), Load: load,
	}
}

// limitConcurrency returns callCount for a short run on fewer cores than nodes, or under the race
// detector, where an open-loop load outruns the cluster. Otherwise it returns zero, which is no limit.
func (harness *Harness) limitConcurrency(callCount int) int {
	build, _ := debug.ReadBuildInfo()
	if harness.IsShort && (runtime.NumCPU() < local.DefaultNodeCount || slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})) {
		return callCount
	}
	return 0
}

// StartCluster starts a cluster and connects to it, after finishing the previous one.
func (harness *Harness) StartCluster(config ClusterConfig) {
	harness.FinishCluster()
	harness.clusterCount++
	harness.buffersWrites = config.LosesUnsyncedWrites
	harness.hasShortHistory = slices.ContainsFunc(config.Settings, func(flag string) bool { return strings.HasPrefix(flag, "--history=") })
	harness.faults, harness.connections, harness.downNodes = map[*local.Node]*Faults{}, map[*local.Node]*grpc.ClientConn{}, map[*local.Node]bool{}
	if config.SplitKeys == nil {
		config.SplitKeys = workload.GetSplitKeys(config.Load, config.ShardCount)
	}
	harness.PrintProgress("starting %d nodes with %d shards", config.NodeCount, len(config.SplitKeys)+1)
	ctx, cancel := context.WithTimeout(harness.Context, recoveryTimeout+time.Duration(config.NodeCount)*time.Second)
	defer cancel()
	var err error
	harness.Cluster, err = local.Start(ctx, local.Options{
		Directory: harness.getClusterDirectory(),
		NodeCount: config.NodeCount, ZoneCount: config.ZoneCount, SplitKeys: config.SplitKeys,
		MemoryBytes: int64(config.NodeCount) * config.NodeMemoryBytes, Settings: config.Settings,
		ConfigureProcess: func(node *local.Node, process *local.Process) {
			harness.GetFaults(node)
			process.Environment = append(process.Environment, dataDirectoryVariable+"="+node.DataDirectory)
			if config.ConfigureProcess != nil {
				config.ConfigureProcess(node, process)
			}
		},
	})
	harness.RequireNoError(err, "start the cluster")
	harness.Connection = anyNodeConnection{harness}
	endpoints := harness.Cluster.GetEndpoints()
	options := client.Options{
		Endpoints: endpoints[:min(len(endpoints), local.DefaultNodeCount)], Timeout: config.ClientTimeout, CutoffTimeout: config.Load.CutoffTimeout,
	}
	harness.Client, err = client.Dial(ctx, options)
	harness.RequireNoError(err, "connect to the cluster")
	harness.CutoffClient = harness.Client
	if harness.IsShort {
		options.CutoffTimeout = pb.MaxCutoffTimeout
		harness.CutoffClient, err = client.Dial(ctx, options)
		harness.RequireNoError(err, "connect to the cluster")
	}
	harness.WaitUntilHealthy()
}

func (harness *Harness) getClusterDirectory() string {
	return filepath.Join(harness.directory, fmt.Sprintf("cluster-%d", harness.clusterCount))
}

// StartLoad starts checked load, after finishing the check of any earlier load.
func (harness *Harness) StartLoad(load workload.Config) {
	harness.FinishLoad()
	var err error
	load.CheckerCommand, err = workload.PrepareProcess("workload", "check")
	harness.RequireNoError(err, "find this executable")
	load.OnViolation = func(violation checker.Violation) { harness.PrintProgress("VIOLATION %v", violation) }
	database := workload.NewClusterDatabase(harness.Client, harness.Connection)
	for _, extra := range harness.extraClients {
		database.AddClient(extra)
	}
	harness.Runner, err = workload.NewRunner(harness.Context, database, load)
	harness.RequireNoError(err, "start the load")
	harness.Runner.StartLoad()
	harness.stopTimeline = harness.startTimeline()
}

// StartClusterWithLoad starts a cluster and its load, and lets them run for a moment.
func (harness *Harness) StartClusterWithLoad(config ClusterConfig) {
	harness.StartCluster(config)
	harness.StartLoad(config.Load)
	harness.SustainLoad(selectSize(harness, 3*time.Second, 500*time.Millisecond))
}

// ExpectNoErrors fails the run if a call in measurement failed or, except in a short run, if it has no rows.
func (harness *Harness) ExpectNoErrors(measurement workload.Measurement) {
	if measurement.CutoffTimeoutCount > 0 {
		harness.ExpectTimedAtMost("cutoff_timeout_count", float64(measurement.CutoffTimeoutCount), 0)
	}
	harness.ExpectOnlyCutoffTimeouts(measurement)
}

// ExpectOnlyCutoffTimeouts is ExpectNoErrors for a window in which a shard lacks a quorum, so that its purges must be refused.
func (harness *Harness) ExpectOnlyCutoffTimeouts(measurement workload.Measurement) {
	if measurement.ErrorCount > measurement.CutoffTimeoutCount {
		harness.ReportFailure("%d calls failed; the last error is: %s", measurement.ErrorCount, measurement.LastError)
	} else if measurement.RowCount == 0 && !harness.IsShort {
		harness.ReportFailure("no row was acknowledged in a window of %.1f s", measurement.Seconds)
	}
}

// VerifyRows passes every replica's rows at timestamp, or at the latest state if that is zero, to the checker.
func (harness *Harness) VerifyRows(timestamp client.Timestamp) (rowCount int) {
	if harness.hasShortHistory { // Reading every replica at one timestamp can take longer than the history.
		harness.WaitUntil("the history is held", recoveryTimeout, func() error {
			return harness.setGCHold(client.NewTimestamp(time.Now()).Add(-time.Second), verifyTimeout)
		})
		defer harness.WaitUntil("the hold is released", recoveryTimeout, func() error { return harness.setGCHold(0, 0) })
	}
	ctx, cancel := context.WithTimeout(harness.Context, verifyTimeout)
	defer cancel()
	rowCount, err := harness.Runner.VerifyRows(ctx, workload.VerifyOptions{Timestamp: timestamp, ReadsEveryReplica: true})
	harness.RequireNoError(err, "read the rows back")
	return rowCount
}

// setGCHold replaces the scenario's GC hold. A zero duration releases it.
func (harness *Harness) setGCHold(timestamp client.Timestamp, duration time.Duration) error {
	_, err := pb.NewPurgesClient(harness.Connection).ChangeSettings(harness.Context, &pb.ChangePurgeSettingsRequest{
		HoldId: "scenario", HoldTimestamp: uint64(timestamp), HoldSeconds: uint32(duration / time.Second),
	})
	return err
}

// FinishLoad stops the load, reads its rows back from every replica and returns the checker's report.
func (harness *Harness) FinishLoad() workload.Check {
	if harness.Runner == nil {
		return workload.Check{}
	}
	harness.Runner.StopLoad()
	harness.VerifyRows(0)
	check := harness.closeRunner()
	harness.ExpectAtLeast("checked_write_count", float64(check.WriteCount), 1)
	harness.ExpectAtLeast("checked_read_row_count", float64(check.ReadRowCount), 1)
	harness.RecordMetric("checked_range_delete_count", float64(check.RangeDeleteCount))
	return check
}

func (harness *Harness) closeRunner() workload.Check {
	harness.stopTimeline()
	check := harness.Runner.Close()
	harness.Runner = nil
	harness.reportViolations(check.Report)
	return check
}

func (harness *Harness) reportViolations(report checker.Report) {
	harness.result.ViolationCount += report.ViolationCount
	for _, violation := range report.Violations {
		harness.ReportFailure("%v", violation)
	}
}

// RestoreCluster ends every fault, starts the nodes that are down and waits until all shards are healthy.
func (harness *Harness) RestoreCluster() {
	harness.reportUnexpectedExits()
	var downNodes []*local.Node
	for _, node := range harness.ListOtherNodes() {
		faults := harness.GetFaults(node)
		hasExpired := faults.cancelCrashCountdown()
		if hasExpired || faults.FailsSync.Load() || faults.CapacityBytes.Load() == 1 {
			harness.KillNodes(node) // It may have seen the fault, and be about to exit.
		}
		faults.Clear()
		harness.RequireNoError(node.SendSignal(syscall.SIGCONT), "resume a node")
		if harness.isDown(node) || node.GetExitError() != nil {
			downNodes = append(downNodes, node)
		}
	}
	harness.RestartNodes(downNodes...)
	harness.WaitUntilHealthy()
}

// FinishCluster restores the cluster, checks its rows, compares its replicas and stops it.
func (harness *Harness) FinishCluster() {
	if harness.Cluster == nil {
		return
	}
	harness.PrintProgress("ending all faults and comparing the replicas")
	harness.RestoreCluster()
	harness.FinishLoad()
	harness.ComputeDigest(0)
	harness.closeCluster()
	if len(harness.result.Failures) == 0 && !harness.KeepsFiles {
		harness.RequireNoError(os.RemoveAll(harness.getClusterDirectory()), "remove the cluster's directory")
	}
}

// ComputeDigest fails the run unless the replicas of each shard agree at timestamp, or at the
// latest state if that is zero. It returns a digest of all rows, which no split changes, and their count.
func (harness *Harness) ComputeDigest(timestamp client.Timestamp) (digest string, rowCount uint64) {
	// A replica that moves or splits meanwhile cannot be read. A difference is never retried.
	harness.WaitUntil("every replica has a digest", recoveryTimeout, func() (err error) {
		digest, rowCount, err = harness.compareReplicas(timestamp)
		return err
	})
	return digest, rowCount
}

func (harness *Harness) compareReplicas(timestamp client.Timestamp) (digest string, rowCount uint64, readError error) {
	ctx, cancel := context.WithTimeout(harness.Context, verifyTimeout)
	defer cancel()
	stream, err := pb.NewAdminClient(harness.Connection).Verify(ctx, &pb.VerifyRequest{ReadTimestamp: uint64(timestamp)})
	if err != nil {
		return "", 0, err
	}
	// The sums over the shards do not change when one splits.
	var hash, byteCount uint64
	for {
		shard, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return fmt.Sprintf("%016x (%d rows, %d bytes)", hash, rowCount, byteCount), rowCount, readError
		} else if err != nil {
			return "", 0, err
		}
		var first *pb.ReplicaDigest
		for _, replica := range shard.Replicas {
			if replica.Error != nil {
				readError = fmt.Errorf("shard %d on node %d: %w", shard.ShardId, replica.NodeId, replica.Error)
			} else if first = cmp.Or(first, replica); !bytes.Equal(replica.Hash, first.Hash) {
				harness.Abort("the replicas of shard %d differ: %v", shard.ShardId, shard)
			}
		}
		if first != nil {
			hash, rowCount, byteCount = hash+binary.BigEndian.Uint64(first.Hash), rowCount+first.RowCount, byteCount+first.ByteCount
		}
	}
}

func (harness *Harness) reportUnexpectedExits() {
	for _, node := range harness.Cluster.Nodes {
		if err := node.GetExitError(); err != nil && !harness.isDown(node) {
			harness.ReportFailure("%v", err)
			harness.ExpectExit(node)
		}
	}
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*$`)

// closeCluster ends the load and the processes, and fails the run if a node has crashed.
func (harness *Harness) closeCluster() {
	if harness.Runner != nil {
		harness.closeRunner()
	}
	for _, extra := range harness.extraClients {
		_ = extra.Close()
	}
	harness.extraClients = nil
	for _, dialed := range slices.Compact([]*client.Client{harness.Client, harness.CutoffClient}) {
		if dialed != nil {
			_ = dialed.Close()
		}
	}
	for _, connection := range harness.connections {
		_ = connection.Close()
	}
	cluster := harness.Cluster
	if cluster == nil {
		return
	}
	harness.reportUnexpectedExits()
	harness.Cluster, harness.Client, harness.CutoffClient = nil, nil, nil
	harness.RequireNoError(errors.Join(cluster.Kill(), cluster.RemoveWitnesses()), "kill the nodes")
	for _, node := range cluster.Nodes {
		if content, err := os.ReadFile(node.LogPath); err == nil && crashPattern.Match(content) {
			harness.ReportFailure("%s has the line %q", node.LogPath, crashPattern.Find(content))
		}
	}
}

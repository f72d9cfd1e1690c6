package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
)

func init() {
	registerScenario(Scenario{
		Name: "checkpoint", Summary: "Crashes during flushes, compactions, snapshots and cross-shard purges leave no half of a delete",
		Run: runCheckpoint, HasShortForm: true,
	})
}

func runCheckpoint(harness *Harness) {
	config := harness.newFlushingConfig()
	config.LosesUnsyncedWrites, config.ShardCount = true, 3
	config.Settings = append(config.Settings, "--history=10s", "--erasure-deadline=30s")
	config.Load.Retention, config.Load.AuditHistory, config.Load.RowsPerRangeDelete = 5*time.Second, 5*time.Second, 50
	harness.StartClusterWithLoad(config)
	crashCounts := map[fileOperation]int{}
	harness.crashDuringMaintenance(crashCounts)
	if !harness.IsShort {
		harness.crashDuringSnapshots(crashCounts)
	}
	for operation := range operationSyncDirectory + 1 {
		harness.RecordMetric(fmt.Sprintf("crashes_at_%v", operation), float64(crashCounts[operation]))
	}
	harness.crashDuringCrossShardPurges()
}

// crashDuringMaintenance crashes nodes at the first, second and each later change to their tables
// and manifest, counted from a restart. That covers recovery, flushes, compactions and removals.
func (harness *Harness) crashDuringMaintenance(crashCounts map[fileOperation]int) {
	harness.PrintProgress("crashing at successive file operations")
	for countdown := int64(1); countdown <= selectSize[int64](harness, 60, 6); countdown += 2 {
		victims := harness.DrawNodes(2)
		harness.ExpectExit(victims...)
		for index, victim := range victims {
			harness.GetFaults(victim).CrashCountdown.Store(countdown + int64(index))
		}
		for _, victim := range victims {
			harness.waitForExit(victim)
			crashCounts[fileOperation(harness.GetFaults(victim).CrashOperation.Load())]++
		}
		harness.RestoreCluster()
		harness.ComputeDigest(0)
	}
}

// crashDuringSnapshots leaves a node behind the others' logs, and crashes it ever later after each
// restart, until it has installed a snapshot of every shard.
func (harness *Harness) crashDuringSnapshots(crashCounts map[fileOperation]int) {
	victim := harness.DrawNodes(1)[0]
	harness.PrintProgress("keeping node %d down until it needs snapshots", victim.ID)
	harness.KillNodes(victim)
	survivors := harness.ListOtherNodes(victim)
	// The log is truncated at 48 MiB even if a follower lags.
	harness.waitForCounter(survivors[0], "store_log_written_bytes", harness.SumCounter("store_log_written_bytes", survivors[0])+64<<20)
	initialBytes := harness.SumCounter("store_sent_snapshot_bytes", survivors...)
	faults, crashCount := harness.GetFaults(victim), 0
	for countdown := int64(1); ; countdown += 1 + countdown/16 {
		faults.CrashCountdown.Store(countdown)
		harness.LaunchNodes(victim)
		harness.ExpectExit(victim)
		if harness.waitForExitOrReadiness(victim) {
			break
		}
		crashCounts[fileOperation(faults.CrashOperation.Load())]++
		crashCount++
	}
	faults.CrashCountdown.Store(0)
	harness.KillNodes(victim)
	harness.RestoreCluster()
	harness.ComputeDigest(0)
	harness.ExpectAtLeast("snapshot_crash_count", float64(crashCount), 1)
	harness.ExpectAtLeast("snapshot_mib", (harness.SumCounter("store_sent_snapshot_bytes", survivors...)-initialBytes)/(1<<20), 1)
}

func (harness *Harness) waitForExitOrReadiness(node *local.Node) (isReady bool) {
	admin := pb.NewAdminClient(harness.GetConnection(node))
	harness.WaitUntil("the node crashes or is ready", recoveryTimeout, func() error {
		status, _ := admin.GetNodeStatus(harness.Context, &pb.GetNodeStatusRequest{})
		if isReady = status.GetIsReady(); !isReady && node.GetExitError() == nil {
			return errors.New("it still catches up")
		}
		return nil
	})
	return isReady
}

// crashDuringCrossShardPurges slows every sync, so that the steps of two-phase commit are far
// apart, and kills leaders ever later within the time that a purge takes. The caller does not retry.
func (harness *Harness) crashDuringCrossShardPurges() {
	harness.PrintProgress("killing leaders at successive steps of a cross-shard purge")
	span := harness.Runner.GetHottestTenant()
	startTime, outcome := harness.startSlowPurge(harness.Context, span)
	harness.RequireNoError(<-outcome, "purge across shards")
	purgeTime, roundCount := time.Since(startTime), selectSize(harness, 36, 6)
	harness.RecordMetric("slowed_purge_ms", convertToMilliseconds(purgeTime))
	var unknownCount, acknowledgedCount int
	for round := range roundCount {
		home, homeShard := harness.FindLeader(span.Start)
		participant, participantShard := harness.FindLeader(span.End)
		if homeShard.Id == participantShard.Id {
			harness.Abort("the hottest tenant lies within shard %d", homeShard.Id)
		}
		ctx, cancel := context.WithCancel(harness.Context)
		_, outcome := harness.startSlowPurge(ctx, span)
		harness.Sleep(purgeTime * 5 / 4 * time.Duration(round) / time.Duration(roundCount))
		cancel()
		harness.KillNodes([][]*local.Node{{home}, {participant}, harness.Cluster.Nodes}[round%3]...)
		if err := <-outcome; err == nil {
			acknowledgedCount++
		} else if errors.Is(err, client.ErrOutcomeUnknown) {
			unknownCount++
		}
		harness.RestoreCluster()
		harness.VerifyRows(0)
	}
	harness.ExpectTimedAtLeast("interrupted_purge_count", float64(unknownCount), float64(roundCount/3))
	harness.RecordMetric("acknowledged_purge_count", float64(acknowledgedCount))
}

func (harness *Harness) startSlowPurge(ctx context.Context, span client.Span) (time.Time, <-chan error) {
	const syncDelay = 10 * time.Millisecond
	cutoff, err := harness.Client.GetTimestamp(ctx, span)
	harness.RequireNoError(err, "get a cutoff")
	for _, node := range harness.Cluster.Nodes {
		harness.GetFaults(node).SyncDelay.Store(int64(syncDelay))
	}
	outcome := make(chan error, 1)
	go func() {
		_, err := harness.Runner.DeleteRange(ctx, span, cutoff)
		outcome <- err
	}()
	return time.Now(), outcome
}

package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/client"
	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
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
	harness.crashAtSuccessiveOperations()
	for _, task := range selectSize(harness, []storageTask{taskRecovery, taskCheckpoint, taskCompaction, taskSnapshot}, []storageTask{taskCheckpoint}) {
		harness.crashAtEveryOperation(task)
	}
	harness.crashDuringCrossShardPurges(workload.GetSplitKeys(config.Load, config.ShardCount))
	harness.crashAtEveryPurgeStep()
}

// crashAtSuccessiveOperations crashes two nodes at once, at the first, second and each later change
// to their tables and manifest. Tasks overlap, so it reaches their combinations.
func (harness *Harness) crashAtSuccessiveOperations() {
	harness.PrintProgress("crashing at successive file operations")
	for countdown := int64(1); countdown <= selectSize[int64](harness, 60, 6); countdown += 2 {
		victims := harness.DrawNodes(2)
		harness.ExpectExit(victims...)
		for index, victim := range victims {
			harness.GetFaults(victim).CrashCountdown.Store(countdown + int64(index))
		}
		for _, victim := range victims {
			harness.waitForExit(victim)
		}
		harness.RestoreCluster()
		harness.ComputeDigest(0)
	}
}

// crashAtEveryOperation crashes one node at each point of task in turn, until the task has run to
// its end several times without reaching a new one. It compares the replicas after each recovery.
func (harness *Harness) crashAtEveryOperation(task storageTask) {
	name, victim := storageTasks[task].name, harness.DrawNodes(1)[0]
	harness.PrintProgress("crashing node %d at every file operation of a %s", victim.ID, name)
	crashCounts, totalCount := map[fileOperation]int{}, 0
	for harness.runTaskUntilCrash(task, victim) {
		crashCounts[fileOperation(harness.GetFaults(victim).CrashOperation.Load())]++
		totalCount++
		// A node that caught up would need no further snapshot.
		if task != taskSnapshot {
			harness.RestoreCluster()
			harness.ComputeDigest(0)
		}
	}
	harness.KillNodes(victim)
	harness.RestoreCluster()
	harness.ComputeDigest(0)
	harness.RecordMetric(name+"_crash_point_count", float64(totalCount))
	// Each task creates, writes and syncs a file and its directory, and writes and syncs a second file.
	for operation, minimum := range [...]float64{operationCreate: 1, operationWrite: 2, operationSync: 2, operationSyncDirectory: 1} {
		harness.ExpectAtLeast(fmt.Sprintf("%s_crashes_at_%v", name, fileOperation(operation)), float64(crashCounts[fileOperation(operation)]), minimum)
	}
}

// runTaskUntilCrash makes victim run task, and reports whether it crashed at a new point.
func (harness *Harness) runTaskUntilCrash(task storageTask, victim *local.Node) (hasCrashed bool) {
	counter, runCount := "store_engine_"+storageTasks[task].name+"_count", 3.0
	switch {
	case task == taskRecovery:
		harness.KillNodes(victim)
		runCount = 0
	case task == taskSnapshot && victim.GetExitError() == nil:
		harness.leaveBehindLog(victim)
	case task != taskSnapshot:
		runCount += harness.SumCounter(counter, victim)
	}
	harness.GetFaults(victim).CrashPoints.Task.Store(uint32(task))
	harness.LaunchNodes(victim)
	harness.ExpectExit(victim)
	admin := pb.NewAdminClient(harness.GetConnection(victim))
	harness.WaitUntil("the node crashes or finishes its "+storageTasks[task].name, recoveryTimeout, func() error {
		status, _ := admin.GetNodeStatus(harness.Context, &pb.GetNodeStatusRequest{})
		if hasCrashed = victim.GetExitError() != nil; hasCrashed || status.GetIsReady() && (task == taskSnapshot || status.Counters[counter] >= runCount) {
			return nil
		}
		return errors.New("it has done neither")
	})
	// Crashes after the commits of its snapshots may have left it with none to install.
	if task == taskSnapshot && !hasCrashed && harness.SumCounter("store_installed_snapshots", victim) == 0 {
		return harness.runTaskUntilCrash(task, victim)
	}
	return hasCrashed
}

// leaveBehindLog keeps victim down until the others have truncated the entries that it needs.
func (harness *Harness) leaveBehindLog(victim *local.Node) {
	harness.KillNodes(victim)
	survivor := harness.ListOtherNodes(victim)[0]
	// The log is truncated at 24 MiB even if a follower lags.
	harness.waitForCounter(survivor, "store_log_written_bytes", harness.SumCounter("store_log_written_bytes", survivor)+64<<20)
}

// crashAtEveryPurgeStep crashes the home shard's leader, a participant's, or every node, at the
// moment when it has synced each command of a purge of three shards. The cluster has no other load,
// and the caller does not retry.
func (harness *Harness) crashAtEveryPurgeStep() {
	config := harness.NewClusterConfig()
	config.LosesUnsyncedWrites, config.Settings = true, []string{disableBalancing}
	keys := [][]byte{[]byte("purged/1"), []byte("purged/2"), []byte("purged/3")}
	config.SplitKeys = keys[1:]
	harness.StartCluster(config)
	harness.PrintProgress("crashing at every step of a cross-shard purge")
	session, span := harness.newSession(), client.NewPrefixSpan([]byte("purged/"))
	for stepIndex, step := range purgeSteps {
		for round := range selectSize(harness, 3, 1) {
			var cutoff client.Timestamp
			for _, key := range keys {
				result, err := session.sendWrite(&workload.Write{Mutations: []workload.Mutation{{Key: key, Value: harness.drawBytes(16)}}})
				harness.RequireNoError(err, "put a row")
				cutoff = max(cutoff, result.CommitTimestamp)
			}
			victims := harness.Cluster.Nodes
			if round > 0 {
				leader, _ := harness.FindLeader(keys[round-1])
				victims = []*local.Node{leader}
			}
			harness.interruptPurge(session, &workload.Write{RangeDeletes: []client.Span{span}, Cutoff: cutoff}, stepIndex, victims)
			_, err := session.scanRows(span, client.ScanOptions{})
			harness.RequireNoError(err, "read the purged span")
			// A participant resolves only a decision that is committed.
			rowCount := len(session.history.Reads[len(session.history.Reads)-1].Rows)
			if isDecided := step.name == "resolve" || step.name == "finish"; rowCount != 0 && (rowCount != len(keys) || isDecided) {
				harness.ReportFailure("%d of %d rows remain after %d nodes crashed at the step %q", rowCount, len(keys), len(victims), step.name)
			}
		}
	}
	harness.ExpectAtLeast("step_crash_removed_row_count", float64(session.checkHistory().RemovedRowCount), 1)
}

// interruptPurge sends purge, crashes victims at a step of it, and waits until the cluster has ended it.
func (harness *Harness) interruptPurge(session *session, purge *workload.Write, stepIndex int, victims []*local.Node) {
	harness.ExpectExit(victims...)
	for _, victim := range victims {
		harness.GetFaults(victim).CrashPurgeCutoff.Store(int64(purge.Cutoff))
		harness.GetFaults(victim).CrashPurgeStep.Store(int64(stepIndex + 1))
	}
	ctx, cancel := context.WithCancel(harness.Context)
	defer cancel()
	var call sync.WaitGroup
	call.Go(func() { _, _ = session.sendWriteUntil(ctx, purge) }) // The session records the outcome.
	harness.WaitUntil("a node crashes at the step "+purgeSteps[stepIndex].name, recoveryTimeout, func() error {
		if !slices.ContainsFunc(victims, func(victim *local.Node) bool { return victim.GetExitError() != nil }) {
			return errors.New("none has")
		}
		return nil
	})
	cancel()
	harness.KillNodes(victims...)
	call.Wait()
	harness.RestoreCluster()
	harness.ComputeDigest(0)
	harness.WaitUntil("the purge has ended", recoveryTimeout, func() error {
		if count := harness.SumCounter("coordinator_active_cross_shard_count", harness.Cluster.Nodes...); count > 0 {
			return fmt.Errorf("%v cross-shard writes are active", count)
		}
		return nil
	})
}

// crashDuringCrossShardPurges slows every sync, so that the steps of two-phase commit are far
// apart, and kills leaders ever later within the time that a purge takes. The caller does not retry.
func (harness *Harness) crashDuringCrossShardPurges(splitKeys [][]byte) {
	harness.PrintProgress("killing leaders at successive steps of a cross-shard purge")
	span := harness.Runner.GetHottestTenant()
	harness.splitSpan(span, splitKeys)
	startTime, outcome := harness.startSlowPurge(harness.Context, span)
	harness.RequireNoError(<-outcome, "purge across shards")
	purgeTime, roundCount := time.Since(startTime), selectSize(harness, 36, 6)
	harness.RecordMetric("slowed_purge_ms", convertToMilliseconds(purgeTime))
	var unknownCount, acknowledgedCount int
	for round := range roundCount {
		home, participant := harness.splitSpan(span, splitKeys)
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

// splitSpan returns the leaders of two shards at the ends of span. Erasure merges away a bound whose rows were purged,
// so it splits span again, at the one of splitKeys that lies inside it.
func (harness *Harness) splitSpan(span client.Span, splitKeys [][]byte) (first, last *local.Node) {
	index := slices.IndexFunc(splitKeys, func(key []byte) bool { return bytes.Compare(span.Start, key) < 0 && bytes.Compare(key, span.End) < 0 })
	if index < 0 {
		harness.Abort("no split key lies within the hottest tenant")
	}
	harness.WaitUntil("the hottest tenant has two shards", recoveryTimeout, func() error {
		var firstShard, lastShard *pb.ShardDescriptor
		first, firstShard = harness.FindLeader(span.Start)
		last, lastShard = harness.FindLeader(span.End)
		if firstShard.Id != lastShard.Id {
			return nil
		}
		_, err := pb.NewFleetClient(harness.Connection).SplitShard(harness.Context, &pb.SplitShardRequest{Key: splitKeys[index]})
		return errors.Join(fmt.Errorf("it lies within shard %d", firstShard.Id), err)
	})
	return first, last
}

func (harness *Harness) startSlowPurge(ctx context.Context, span client.Span) (time.Time, <-chan error) {
	const syncDelay = 10 * time.Millisecond
	cutoff, err := harness.CutoffClient.GetTimestamp(ctx, span)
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

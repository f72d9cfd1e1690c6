package simulation

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup"
	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/rowblock"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const repositoryURL = "file:///repository"

// useRepository gives a cluster that has not started its own connection to files, with small backup files and frequent checkpoints.
func (scenario *scenario) useRepository(files map[string][]byte) *objectstore.Memory {
	store := &objectstore.Memory{Files: files}
	scenario.firstClusterID = scenario.random.Uint64N(1<<60) + 1
	scenario.backupTuning = backup.Tuning{
		LedgerInterval: 100 * time.Millisecond, CheckpointInterval: drawElement[uint64](scenario.random, 1, 3, 20),
		PageBytes: drawElement(scenario.random, 1, 20, 300, 1<<20), WorkTimeout: 2 * time.Second,
		OpenStore: func(context.Context, string) (objectstore.Store, error) { return store, nil },
	}
	scenario.t.Cleanup(func() {
		for _, service := range scenario.backupServices {
			service.Close()
		}
		scenario.closeUndos()
		scenario = nil // A finished test keeps this closure, and would keep the whole cluster.
	})
	return store
}

// tryCall makes one call on any node, and repeats it unless it succeeds or is refused.
func tryCall[Result any](scenario *scenario, start func(*node.Node, func(Result, *pb.Error))) (result Result, refusal *pb.Error) {
	scenario.t.Helper()
	scenario.requireSuccess("a call", func(done func(*pb.Error)) {
		var once sync.Once
		finish := func(value Result, failure *pb.Error) {
			once.Do(func() {
				result = value
				switch failure.GetCode() {
				case pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD:
					refusal, failure = failure, nil
				default:
				}
				done(failure)
			})
		}
		if scenario.isFaultPhase() { // A faulty node may never answer.
			scenario.world.Schedule(progressTimeout/4, func() { finish(result, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the call timed out")) })
		}
		scenario.callAnyNode(func(gateway *node.Node) { start(gateway, finish) }, func(failure *pb.Error) { finish(result, failure) })
	})
	require.NoError(scenario.t, scenario.failure)
	return result, refusal
}

func requireCall[Result any](scenario *scenario, start func(*node.Node, func(Result, *pb.Error))) Result {
	scenario.t.Helper()
	result, refusal := tryCall(scenario, start)
	require.Nil(scenario.t, refusal)
	return result
}

func (scenario *scenario) waitForBackupStatus(condition func(*pb.BackupStatus) bool) *pb.BackupStatus {
	scenario.t.Helper()
	for deadline := scenario.getTime() + progressTimeout; ; scenario.runFor(20 * time.Millisecond) {
		status := requireCall(scenario, func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
			gateway.Backups.ReadStatus(done)
		})
		if condition(status) {
			return status
		}
		require.Less(scenario.t, scenario.getTime(), deadline, "status: %v", status)
	}
}

func requestBackup(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) {
	gateway.Backups.CreateBackup(&pb.ChangeBackupsRequest{Url: repositoryURL}, done)
}

// createBackup returns the timestamp of a new base.
func (scenario *scenario) createBackup() uint64 {
	scenario.t.Helper()
	if scenario.successor.plan != nil { // A recovery before the directory's first write leaves it with the first version.
		requireCall(scenario, func(gateway *node.Node, done func(any, *pb.Error)) {
			gateway.Directory.FinalizeVersion(newRelease, nil, func(failure *pb.Error) { done(nil, failure) })
		})
	}
	requested := requireCall(scenario, requestBackup).RequestedTimestamp
	return scenario.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.BaseTimestamp >= requested }).BaseTimestamp
}

// waitForLedger returns once the ledger has everything that was acknowledged.
func (scenario *scenario) waitForLedger() {
	scenario.t.Helper()
	highest := requireCall(scenario, func(gateway *node.Node, done func(hlc.Timestamp, *pb.Error)) {
		gateway.Coordinator.FindHighestTimestamp(keyspan.Span{}, done)
	})
	scenario.waitForBackupStatus(func(status *pb.BackupStatus) bool { return status.Repository.LedgerTimestamp >= uint64(highest) })
}

func (scenario *scenario) tryRestore(request *pb.RestoreClusterRequest) *pb.Error {
	request.Source = cmp.Or(request.Source, new(pb.RestoreSource))
	request.Source.Url = repositoryURL
	_, refusal := tryCall(scenario, func(gateway *node.Node, done func(*pb.Restore, *pb.Error)) {
		gateway.Backups.RestoreCluster(request, done)
	})
	return refusal
}

func (scenario *scenario) waitForRestore() *pb.Restore {
	scenario.t.Helper()
	return scenario.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Restore.GetState() >= pb.RestoreState_RESTORE_STATE_COMPLETE
	}).Restore
}

// scanRows reads span without recording it. A zero timestamp is the latest.
func (scenario *scenario) scanRows(span keyspan.Span, timestamp uint64) ([]checker.Row, *pb.Error) {
	scenario.t.Helper()
	record := checker.Read{Timestamp: timestamp}
	for remaining := pb.NewSpan(span); remaining != nil; {
		response, refusal := tryCall(scenario, func(gateway *node.Node, done func(*pb.Response, *pb.Error)) {
			request := &pb.Request{Scan: &pb.ScanRequest{Span: remaining, ReadTimestamp: record.Timestamp}}
			gateway.Serve(request, func(response *pb.Response) { done(response, response.Error) })
		})
		hasHistoryEnded := refusal.GetCode() == pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD
		if hasHistoryEnded && timestamp == 0 && scenario.historyDuration < time.Second {
			return scenario.scanRows(span, 0)
		} else if refusal != nil {
			return nil, refusal
		}
		require.NoError(scenario.t, addPage(&record, response))
		remaining = response.Scan.RemainingSpan
	}
	return record.Rows, nil
}

func (scenario *scenario) describeSeals() string {
	return fmt.Sprint(requireCall(scenario, func(gateway *node.Node, done func(*pb.ListSealsResponse, *pb.Error)) {
		gateway.Coordinator.ListSeals(keyspan.Span{}, done)
	}).NamedSeals)
}

func (scenario *scenario) listLegalHolds() []*pb.Hold {
	return requireCall(scenario, func(gateway *node.Node, done func([]*pb.Hold, *pb.Error)) {
		gateway.Directory.SyncRecords(func(failure *pb.Error) { done(gateway.Purges.Holds.ListLegalHolds(), failure) })
	})
}

// backupModel is a copy of a repository. The checker compares the rows of its files with the source's history.
// It applies the later purges without the engine or the restore's filter.
type backupModel struct {
	*repository.Ledger
	t        require.TestingT
	receipts []*shardpb.Receipt
	periods  []*pb.RestorablePeriod
	// namedIDs are the purges that the restore's request undoes.
	namedIDs []string
}

// readRepository returns nil if the repository does not exist yet.
func (scenario *scenario) readRepository(files map[string][]byte) *backupModel {
	if len(files) == 0 {
		return nil
	}
	opened, err := repository.Open(&objectstore.Memory{Files: maps.Clone(files)}, scenario.backupTuning.Keys)
	require.NoError(scenario.t, err)
	model := &backupModel{t: scenario.t}
	model.Ledger, err = opened.LoadLedger()
	require.NoError(scenario.t, err)
	damage, err := model.AddChangeFiles(0)
	require.NoError(scenario.t, cmp.Or(damage, err, model.VisitReceipts(0, func(next *backuppb.LedgerReceipt) {
		model.receipts = append(model.receipts, next.Receipt)
	})))
	model.periods = repository.ComputeCoverage(model.State.Catalog, keyspan.Span{}).Periods
	return model
}

// listVersions returns the puts of span in the files for the time restored, which are visible at firstRead or commit later.
func (model *backupModel) listVersions(span keyspan.Span, restored, firstRead uint64) (versions []rowblock.Record) {
	plan, failure := repository.MakePlan(model.State.Catalog, &pb.RestoreSource{Span: pb.NewSpan(span), Timestamp: restored})
	require.Nil(model.t, failure)
	for _, part := range plan.Parts {
		reader, err := model.OpenRows(repository.RowQuery{Part: part, HoldTimestamp: hlc.Timestamp(firstRead), MaxChangeBytes: 1 << 30})
		require.NoError(model.t, err)
		for records := []byte{0}; len(records) > 0; {
			records, err = reader.ReadRecords(100)
			require.NoError(model.t, cmp.Or(err, rowblock.VisitRecords(records, func(next *rowblock.Record) {
				versions = append(versions, *next)
			})))
		}
	}
	return slices.DeleteFunc(versions, func(version rowblock.Record) bool { return version.Kind != rowblock.Put })
}

// listRows returns what a read at timestamp must return after a restore of the time restored.
func (model *backupModel) listRows(span keyspan.Span, restored, timestamp uint64) (rows []checker.Row) {
	for _, version := range model.listVersions(span, restored, timestamp) {
		isPurged := slices.ContainsFunc(model.receipts, func(receipt *shardpb.Receipt) bool {
			isInSpan := slices.ContainsFunc(receipt.Spans, func(span *pb.Span) bool { return span.GetKeySpan().ContainsKey(version.Key) })
			isListed := slices.ContainsFunc(receipt.Keys, func(key []byte) bool { return string(key) == string(version.Key) })
			return restored < receipt.CommitTimestamp && receipt.CommitTimestamp <= timestamp &&
				(isListed || isInSpan && uint64(version.Origin) <= receipt.Cutoff) &&
				!slices.Contains(model.namedIDs, receipt.GetPurgeID())
		})
		if !isPurged && uint64(version.Commit) <= timestamp {
			rows = append(rows, convertRow(&pb.Row{Key: version.Key, Value: version.Value, Timestamp: uint64(version.Origin)}))
		}
	}
	return rows
}

// getHistoryStart returns the timestamp from which the files for the time restored have the history of all of span.
func (model *backupModel) getHistoryStart(span *pb.Span, restored uint64) (start uint64) {
	plan, failure := repository.MakePlan(model.State.Catalog, &pb.RestoreSource{Span: span, Timestamp: restored})
	require.Nil(model.t, failure)
	for _, part := range plan.Parts {
		start = max(start, part.Base.StartTimestamp)
	}
	return start
}

// listChangeTimestamps returns first, and the later timestamps at which, or right after which, a put or purge changes a read.
func (model *backupModel) listChangeTimestamps(span keyspan.Span, restored, first uint64) []uint64 {
	timestamps := []uint64{first, restored}
	for _, version := range model.listVersions(span, restored, first) {
		timestamps = append(timestamps, uint64(version.Commit-1), uint64(version.Commit))
	}
	for _, receipt := range model.receipts {
		timestamps = append(timestamps, receipt.CommitTimestamp-1, receipt.CommitTimestamp)
	}
	slices.Sort(timestamps)
	return slices.DeleteFunc(slices.Compact(timestamps), func(timestamp uint64) bool { return timestamp < first })
}

// requireNoHiddenValues searches the disks for the repository's values that no read of span can return, given the holds.
func (scenario *scenario) requireNoHiddenValues(model *backupModel, span keyspan.Span, restored uint64, holds []*pb.Hold) {
	isHidden := map[checker.ValueHash]bool{}
	for _, version := range model.listVersions(keyspan.Span{}, restored, 1) {
		firstRead, value := uint64(hlc.MaxTimestamp), checker.HashValue(version.Value)
		for _, hold := range holds {
			if hold.Span.GetKeySpan().ContainsKey(version.Key) {
				firstRead = min(firstRead, max(hold.Timestamp, uint64(version.Commit)))
			}
		}
		rows := model.listRows(keyspan.FromKey(version.Key), restored, firstRead)
		if wasHidden, isKnown := isHidden[value]; wasHidden || !isKnown { // A load can repeat a value.
			isHidden[value] = !span.ContainsKey(version.Key) || len(rows) == 0 || rows[0].Value != value
		}
		scenario.history.markers[marker(version.Value)] = value
	}
	maps.DeleteFunc(isHidden, func(_ checker.ValueHash, isHidden bool) bool { return !isHidden })
	for _, machine := range scenario.machines {
		scenario.searchFiles(machine, isHidden, 0)
	}
	scenario.counts["checked: values left out of a restore"] += uint64(len(isHidden))
	require.NoError(scenario.t, scenario.failure)
}

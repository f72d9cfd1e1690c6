package simulation

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

const defaultBackupSeedCount = 40

var backupSeedCount = flag.Uint64("backup-seeds", defaultBackupSeedCount, "the number of seeds of TestBackupSeeds")

// Each seed backs up a cluster under load and faults, and restores it into another one under other faults.
func TestBackupSeeds(t *testing.T) {
	var mutex sync.Mutex
	total := Counts{}
	t.Run("all", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*backupSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				files := map[string][]byte{}
				source := startFaultyCluster(t, 2*seed, files, 0, seed%3 == 0)
				files = source.runBackups(files, seed%2 == 0)
				target := startFaultyCluster(t, 2*seed+1, files, source.getTime()*drawElement[time.Duration](source.random, 1, 10), seed%3 == 0)
				target.runRestore(files, source)
				for _, running := range target.listRunning() {
					target.counts.addNode(running.node)
				}
				mutex.Lock()
				defer mutex.Unlock()
				total.Add(target.counts)
				total.Add(source.counts)
			})
		}
	})
	for _, name := range []string{
		"checked: values left out of a restore", "checked: restored held rows", "checked: purges in the ledger", "checked: times in change files",
		"checked: restored rows against calls", "undo: succeeded", "restore: adopted tables",
	} {
		t.Logf("%s: %d", name, total[name])
		require.True(t, total[name] > 0 || *backupSeedCount < defaultBackupSeedCount || t.Failed(), "no seed reached %q", name)
	}
}

func startFaultyCluster(t *testing.T, seed uint64, files map[string][]byte, age time.Duration, isEncrypted bool) *scenario {
	profiles := []string{"mixed", "dense", "splits", "commits", "elections", "shards-ahead", "paused-leaders", "merges", "merges"}
	started := &scenario{t: t, cluster: newCluster(Options{Seed: seed, Profile: profiles[seed%uint64(len(profiles))],
		Log: getEventWriter()})}
	errorProbability := drawElement(started.random, 0, 0.005, 0.03)
	started.useRepository(files).InjectError = func(name string) error {
		if started.isFaultPhase() && started.random.Float64() < errorProbability {
			return errors.New("injected error at " + name)
		}
		return nil
	}
	if isEncrypted {
		started.useRotatingKeys()
	}
	started.world.AdvanceWallTime(age)
	started.startMachines()
	started.requireProgress(started.findProblem)
	return started
}

// useRotatingKeys makes a cluster that has not started encrypt with one of two keys, which alternate each second.
func (scenario *scenario) useRotatingKeys() {
	keys, err := objectstore.NewKeyring(func() ([]objectstore.Key, error) {
		first := byte(scenario.getTime() / time.Second % 2)
		return []objectstore.Key{{first}, {1 - first}}, nil
	}, slog.New(slog.DiscardHandler))
	require.NoError(scenario.t, err)
	scenario.backupTuning.Keys = keys
}

func (scenario *scenario) runFaultsAndHeal() {
	scenario.runFaultPhase()
	if len(scenario.damaged) > 0 && !scenario.waitUntil(func() bool { return scenario.findProblem() == nil }, operatorDelay) {
		scenario.allowRecovery()
	}
	scenario.requireProgress(scenario.findProblem)
	if scenario.successor.plan != nil { // A recovery can lose the cluster version.
		scenario.checkUpgrade()
	}
	require.NoError(scenario.t, scenario.failure)
}

// runBackups returns the repository as it was at a random time with a complete backup.
func (scenario *scenario) runBackups(files map[string][]byte, hasSchedule bool) map[string][]byte {
	t := scenario.t
	var copies []map[string][]byte
	scenario.faultsEnd = scenario.getTime() + scenario.loadDuration
	scenario.startLoad()
	scenario.scheduleSeals()
	scenario.scheduleHolds()
	scenario.scheduleRowLoads()
	scenario.scheduleNamedPurges()
	scenario.createHold("first", scenario.drawSpan().GetKeySpan(), drawElement(scenario.random, 0, time.Second), func(*pb.Error) {})
	scenario.observed.holds = nil // Wrong clocks may end it early.
	request := requestBackup
	if hasSchedule {
		request = func(gateway *node.Node, done func(*pb.BackupStatus, *pb.Error)) { requestSchedule(gateway, 0, 0, done) }
	}
	scenario.scheduleRepeated(scenario.loadDuration/4, func() {
		scenario.runOnAnyNode(func(gateway *node.Node) { request(gateway, func(*pb.BackupStatus, *pb.Error) {}) })
	})
	scenario.scheduleRepeated(scenario.loadDuration/16, func() { copies = append(copies, maps.Clone(files)) })
	scenario.runFaultsAndHeal()
	if hasSchedule {
		requireCall(scenario, request)
	}
	scenario.createBackup()
	// The second round's purges follow a backup.
	scenario.faultsEnd, scenario.faults = scenario.getTime()+scenario.loadDuration, slices.DeleteFunc(scenario.faults, Fault.damagesDisk)
	scenario.scheduleCalls()
	scenario.scheduleSeals()
	scenario.scheduleRepeated(scenario.loadDuration/32, func() { copies = append(copies, maps.Clone(files)) })
	scenario.runFaultsAndHeal()
	scenario.waitForLedger()
	// A seal change or hold whose call failed may take effect at any time.
	scenario.waitForBackupStatus(func(*pb.BackupStatus) bool {
		model := scenario.readRepository(files)
		return scenario.describeSeals() == fmt.Sprint(model.ListRules(keyspan.Span{}).Seals) &&
			fmt.Sprint(scenario.listLegalHolds()) == fmt.Sprint(model.State.Settings.GetLegalHolds())
	})
	copies = slices.DeleteFunc(append(copies, maps.Clone(files)), func(copied map[string][]byte) bool {
		model := scenario.readRepository(copied)
		if model != nil {
			scenario.checkLedger(model)
		}
		return model == nil || len(model.periods) == 0
	})
	scenario.recordBackupReads(scenario.readRepository(files))
	require.NoError(t, scenario.finish().Err)
	return copies[scenario.random.IntN(1+scenario.random.IntN(len(copies)))]
}

// checkLedger checks that a state of the ledger has each purge up to its timestamp, even one that was acknowledged later.
func (scenario *scenario) checkLedger(model *backupModel) {
	timestamp := model.State.Summary.LedgerTimestamp
	for _, write := range scenario.history.acknowledged {
		if len(write.RangeDeletes) > 0 && write.Commit <= timestamp {
			scenario.counts["checked: purges in the ledger"]++
			require.True(scenario.t, slices.ContainsFunc(model.receipts, func(receipt *shardpb.Receipt) bool {
				return receipt.CommitTimestamp == write.Commit && receipt.Cutoff == write.Cutoff
			}), "the ledger at %d lacks %+v", timestamp, write)
		}
	}
}

// recordBackupReads gives the checker the rows and held history in the files, as reads of this cluster.
func (scenario *scenario) recordBackupReads(model *backupModel) {
	recordRead := func(span *pb.Span, restored, timestamp uint64) {
		scenario.history.reads = append(scenario.history.reads, checker.Read{
			StartTime: scenario.getTime(), EndTime: scenario.getTime(), Span: convertSpan(span), Timestamp: timestamp,
			Rows: model.listRows(span.GetKeySpan(), restored, timestamp),
		})
	}
	spans := []*pb.Span{pb.NewSpan(keyspan.Span{})}
	for _, hold := range model.State.Settings.GetLegalHolds() {
		spans = append(spans, hold.Span)
	}
	for _, period := range model.periods {
		for _, span := range spans {
			first := model.getHistoryStart(span, period.StartTimestamp)
			for _, timestamp := range append([]uint64{period.StartTimestamp, period.EndTimestamp}, scenario.history.timestamps...) {
				if period.StartTimestamp < timestamp && timestamp <= period.EndTimestamp {
					scenario.counts["checked: times in change files"]++
				}
				if first <= timestamp && timestamp <= period.EndTimestamp {
					recordRead(span, max(timestamp, period.StartTimestamp), timestamp)
				}
			}
		}
	}
}

func (scenario *scenario) runRestore(files map[string][]byte, source *scenario) {
	t, model := scenario.t, scenario.readRepository(files)
	period := drawElement(scenario.random, model.periods...)
	restored := period.StartTimestamp + scenario.random.Uint64N(period.EndTimestamp-period.StartTimestamp+1)
	request := &pb.RestoreClusterRequest{Source: &pb.RestoreSource{Timestamp: restored}, TakeOver: scenario.random.IntN(2) == 0}
	if !request.TakeOver && scenario.random.IntN(2) == 0 {
		request.Source.Span = scenario.drawSpan()
	}
	for _, receipt := range model.receipts {
		if purge := receipt.ToPurge(); model.GetMarkedState(purge.Id) != pb.PurgeState_PURGE_STATE_UNDONE || purge.CommitTimestamp <= restored ||
			!purge.OverlapsSpan(request.Source.Span.GetKeySpan()) {
			continue
		} else if purge.CommitTimestamp%2 == 0 {
			model.namedIDs = append(model.namedIDs, purge.Id)
		} else {
			request.Source.ApplyUndone = true
		}
	}
	request.Source.UndonePurges = model.namedIDs
	scenario.runFor(drawElement(scenario.random, 0, 5*time.Second)) // The GC thresholds and the watermarks pass the holds.
	scenario.faultsEnd = scenario.getTime() + scenario.loadDuration/4
	scenario.scheduleMerges() // One may be in progress when the shards close.
	scenario.runFor(scenario.loadDuration / 8)
	require.Nil(t, scenario.tryRestore(request))
	scenario.faultsEnd, scenario.readBurstInterval = scenario.getTime()+scenario.loadDuration, forever
	scenario.runFaultsAndHeal()
	oracle := source.newRestoreOracle(model, restored)
	require.Equal(t, model.State.Summary.LedgerTimestamp, scenario.requireRestored(model, oracle.recordRows).LedgerTimestamp)
	oracle.requireConsistency()
	if request.TakeOver {
		base, latest := scenario.createBackup(), uint64(hlc.MaxTimestamp)
		require.Greater(t, base, uint64(model.GetHighestTimestamp()))
		written := scenario.readRepository(files)
		for region := range repository.ListRegions(written.State.Catalog, keyspan.Span{}) { // With a schedule, each has its own time.
			period, _ := region.FindPeriod(written.State.Summary.WriterClusterId, latest)
			require.GreaterOrEqual(t, period.Base.GetEndTimestamp(), base)
			if scenario.successor.plan == nil { // A recovery can lose the cluster version.
				require.True(t, slices.ContainsFunc(region.Periods, repository.Period.IsRestored), "the ledger lacks the restored state")
			}
			require.Equal(t, model.listRows(region.Span, restored, latest), written.listRows(region.Span, period.EndTimestamp, latest))
		}
	}
}

// requireRestored waits for the restore, and compares the rows, the held history, the seals, the receipts and the disks with the model.
// It first passes the result of each read to observeRows.
func (scenario *scenario) requireRestored(model *backupModel, observeRows func(_ keyspan.Span, timestamp uint64, _ []checker.Row)) *pb.Restore {
	t, restore := scenario.t, scenario.waitForRestore()
	require.Equal(t, pb.RestoreState_RESTORE_STATE_COMPLETE, restore.State, restore.Error)
	span, restored := restore.Source.Span.GetKeySpan(), restore.Source.Timestamp
	rows, refusal := scenario.scanRows(keyspan.Span{}, 0)
	require.Nil(t, refusal)
	observeRows(span, uint64(hlc.MaxTimestamp), rows)
	require.Equal(t, model.listRows(span, restored, uint64(hlc.MaxTimestamp)), rows)

	holds := scenario.listLegalHolds()
	recorded := slices.DeleteFunc(slices.Clone(model.State.Settings.GetLegalHolds()), func(hold *pb.Hold) bool {
		return !hold.Span.GetKeySpan().Overlaps(span)
	})
	require.Len(t, holds, len(recorded))
	for index, hold := range holds {
		require.Equal(t, max(recorded[index].Timestamp, model.getHistoryStart(hold.Span, restored)), hold.Timestamp)
		for _, timestamp := range model.listChangeTimestamps(hold.Span.GetKeySpan(), restored, hold.Timestamp) {
			rows, refusal = scenario.scanRows(hold.Span.GetKeySpan(), timestamp)
			require.Nil(t, refusal)
			observeRows(hold.Span.GetKeySpan(), timestamp, rows)
			require.Equal(t, model.listRows(hold.Span.GetKeySpan(), restored, timestamp), rows, "%v at %d", hold, timestamp)
			scenario.counts["checked: restored held rows"] += uint64(len(rows))
		}
	}
	require.Equal(t, fmt.Sprint(model.ListRules(span).Seals), scenario.describeSeals())
	for _, expected := range model.receipts {
		if expected.ToPurge().OverlapsSpan(span) {
			require.Equal(t, expected.String(), scenario.findReceipt(expected.GetPurgeID()).String())
		}
	}
	scenario.requireNoHiddenValues(model, span, restored, holds)
	return restore
}

func (scenario *scenario) findReceipt(purgeID string) *shardpb.Receipt {
	return requireCall(scenario, func(gateway *node.Node, done func(*shardpb.Receipt, *pb.Error)) {
		gateway.Purges.Receipts.FindReceipt(purgeID, done)
	})
}

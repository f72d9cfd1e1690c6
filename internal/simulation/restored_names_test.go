package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/purgepb"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
)

// After any restore or recovery, a rerun keeps its first cutoff or is refused, and already_run means that the whole batch is applied.

// makeDefaultRun returns a run of the purge "job" of key 1, with a default cutoff.
func (cluster *backupCluster) makeDefaultRun() *pb.WriteRequest {
	write := cluster.makePurge("job", 1)
	write.Purge.CutoffArgument = pb.DefaultCutoffArgument
	write.Cutoff = requireCall(cluster.scenario, func(gateway *node.Node, done func(uint64, *pb.Error)) {
		gateway.Purges.Seals.FindCutoff(write.RangeDeletes, done)
	})
	return write
}

func (cluster *backupCluster) serveRun(write *pb.WriteRequest) *pb.Response {
	return cluster.serveWrite(cluster.listRunning()[0], write)
}

func (cluster *backupCluster) finishRestore() {
	requireCall(cluster.scenario, func(gateway *node.Node, done func(any, *pb.Error)) {
		gateway.Backups.FinishRestore(nil, func(failure *pb.Error) { done(nil, failure) })
	})
}

func (scenario *scenario) newCatalog() *receipt.Catalog {
	return scenario.newCatalogOn(scenario.listRunning()[0])
}

// giveUpNamedPurge loses the purge "job" in a recovery, after the ledger has it. It returns once the successor writes the repository.
func (cluster *backupCluster) giveUpNamedPurge() (lost *pb.Purge) {
	cluster.createBackup()
	cluster.giveUp(func() {
		lost = cluster.commitWrite(cluster.makeDefaultRun())
		cluster.waitForLedger()
	}, cluster.machines[:2], cluster.machines[2:])
	cluster.waitForBackupStatus(func(status *pb.BackupStatus) bool {
		return status.Repository.WriterClusterId == cluster.successor.plan.SuccessorId
	})
	return lost
}

// takeOverRepository returns a new cluster that has restored a new base of this one.
func (cluster *backupCluster) takeOverRepository() *backupCluster {
	base := cluster.createBackup()
	cluster.waitForLedger()
	return cluster.startTarget().restoreBackup(base, true)
}

func TestRestoredNameBelongsToItsNewestReceipt(t *testing.T) {
	t.Parallel()
	for name, state := range map[string]struct {
		runPurges func(*backupCluster) (newest *pb.Purge)
		isGivenUp bool
	}{
		"committed": {runPurges: func(source *backupCluster) *pb.Purge { return source.commitWrite(source.makeDefaultRun()) }},
		"older than an expired receipt": {runPurges: func(source *backupCluster) *pb.Purge {
			source.holdRow()
			held, unheld := source.commitWrite(source.makeDefaultRun()), source.commitWrite(source.makePurge("", 9))
			source.setReceiptRetention(source.machines[0], 1)
			source.waitForPurge(unheld)
			require.True(source.t, source.waitUntil(func() bool { return !source.hasReceipt(unheld) }, time.Minute))
			source.setReceiptRetention(source.machines[0], 3600)
			require.Nil(source.t, source.waitForCall(func(done func(*pb.Error)) { source.releaseHold("case", done) }))
			return held
		}},
		"given up": {runPurges: (*backupCluster).giveUpNamedPurge, isGivenUp: true},
		"given up and repeated": {runPurges: func(source *backupCluster) *pb.Purge {
			lost := source.giveUpNamedPurge()
			repeated := source.commitWrite(source.makeDefaultRun())
			require.Equal(source.t, lost.Cutoff, repeated.Cutoff)
			return repeated
		}},
	} {
		for restoreCount, transfer := range []string{"no restore", "one restore", "two restores"} {
			t.Run(name+", "+transfer, func(t *testing.T) {
				cluster := startSource(t)
				cluster.putRow()
				first := state.runPurges(cluster)
				newer := cluster.putRow()
				for range restoreCount {
					cluster = cluster.takeOverRepository()
				}
				cluster.runFor(time.Second)
				found, err := cluster.newCatalog().FindByName(t.Context(), "job")
				require.NoError(t, err)
				require.Equal(t, first.Id, found.GetId())
				require.ErrorContains(t, cluster.serveRun(cluster.makePurge("job", 2)).Error, "other spans")

				rerun := cluster.servePurge(cluster.listRunning()[0], cluster.makeDefaultRun())
				require.Equal(t, first.Cutoff, rerun.Cutoff)
				require.Equal(t, !state.isGivenUp, rerun.AlreadyRun)
				require.Equal(t, newer, cluster.readRow(0))
				if state.isGivenUp {
					progress, failure := cluster.getErasureProgress(cluster.listRunning()[0])
					require.Nil(t, failure)
					givenUp, err := cluster.newCatalog().ListGivenUp(t.Context(), progress)
					require.NoError(t, err)
					require.Len(t, givenUp, 1)
					require.Equal(t, first.Id, givenUp[0].Id)
				}
			})
		}
	}
}

func TestUnknownNameNeedsAnExplicitCutoffUntilTheRestoreIsFinished(t *testing.T) {
	t.Parallel()
	for name, loseRun := range map[string]func(source *backupCluster) (cutoff uint64){
		"interrupted": func(source *backupCluster) uint64 {
			return source.commitWrite(makeClaimOnly(source.makeDefaultRun())).Cutoff
		},
		"above the ledger": func(source *backupCluster) uint64 {
			source.failFiles("")
			return source.commitWrite(source.makeDefaultRun()).Cutoff
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := startSource(t)
			source.putRow()
			source.createBackup()
			cutoff := loseRun(source)
			target := source.startTarget().restoreBackup(0, true)
			newer := target.putRow()
			target.powerOffAll()
			target.requireProgress(target.findProblem)
			for _, write := range []*pb.WriteRequest{target.makeDefaultRun(), target.makeSealedPurge("job", 1), target.makeKeyPurge("job", 1)} {
				require.ErrorContains(t, target.serveRun(write).Error, "needs an explicit cutoff")
			}
			explicit := target.makePurge("job", 1)
			explicit.Cutoff = cutoff
			target.commitWrite(explicit)
			require.Equal(t, newer, target.readRow(0))

			target.finishRestore()
			target.commitWrite(target.makePurge("another job", 1))
			require.Zero(t, target.readRow(0))
		})
	}
}

func TestNamesThatAnEarlierReleaseDidNotRestoreAreRepaired(t *testing.T) {
	source := startSource(t)
	first, byKey := source.commitWrite(source.makeDefaultRun()), source.commitWrite(source.makeKeyPurge("keys", 2))
	newer := source.putRow()
	target := source.takeOverRepository()
	target.finishRestore()
	target.runFor(3 * time.Second)
	removal := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: []byte("purge-names-repaired"), Delete: true}}}
	for _, key := range [][]byte{
		receipt.NameRow.MakeKey("job"), receipt.ClaimRow.MakeKey("job"), receipt.NameRow.MakeKey("keys"), receipt.ClaimRow.MakeKey("keys"),
	} {
		removal.Mutations = append(removal.Mutations, &pb.Mutation{Key: key, Delete: true})
	}
	_, err := target.serveSystemRequest(target.machines[0], &pb.Request{Write: removal})
	require.NoError(t, err)
	target.powerOffAll()
	target.requireProgress(target.findProblem)
	target.runFor(3 * time.Second)
	require.Equal(t, first.Id, target.commitWrite(target.makeDefaultRun()).Id)
	require.Equal(t, byKey.Id, target.commitWrite(target.makeKeyPurge("keys", 2)).Id)
	require.ErrorContains(t, target.serveRun(target.makeKeyPurge("keys", 1)).Error, "other spans or operations")
	require.Equal(t, newer, target.readRow(0))
}

func TestClaimFromBeforeARestoreRemovesNoRestoredRow(t *testing.T) {
	source := startSource(t)
	source.commitWrite(makeClaimOnly(source.makeDefaultRun()))
	newer := source.putRow()
	source.createBackup()
	target := source.startTarget()
	target.commitWrite(makeClaimOnly(target.makeDefaultRun()))
	target.restoreBackup(0, false)
	require.ErrorContains(t, target.serveRun(target.makeDefaultRun()).Error, "needs an explicit cutoff")
	require.Equal(t, newer, target.readRow(0))
}

func TestRestoreAnswersNothingAboutNamesAndRules(t *testing.T) {
	source := startSource(t)
	first, newer := source.commitWrite(source.makeDefaultRun()), source.putRow()
	source.createBackup()
	source.waitForLedger()
	target := source.startTarget()
	require.Nil(t, target.tryRestore(&pb.RestoreClusterRequest{}))
	target.failFiles("")
	target.runFor(time.Second)
	gateway := target.machines[4]
	require.ErrorContains(t, target.serveWrite(gateway, makeClaimOnly(target.makeDefaultRun())).Error, "until the restore is complete")
	_, failure := target.previewPurge(gateway, target.makeDefaultRun())
	require.ErrorContains(t, failure, "until the restore is complete")
	usage := &pb.Request{GetUsage: &pb.GetUsageRequest{Span: makeKeySpan(1, 2)}}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, target.serveOnGateway(gateway, usage).Error.GetCode())
	require.NotNil(t, target.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() {
			gateway.node.Coordinator.ListSeals(keyspan.Span{}, func(_ *pb.ListSealsResponse, failure *pb.Error) { done(failure) })
		})
	}))
	target.store.InjectError = nil
	target.waitForRestore()
	require.Equal(t, first.Id, target.commitWrite(target.makeDefaultRun()).Id)
	require.Equal(t, newer, target.readRow(0))
}

func TestRerunThatWaitsThroughARestoreExpires(t *testing.T) {
	source := startSource(t)
	source.commitWrite(source.makeDefaultRun())
	newer := source.putRow()
	source.createBackup()
	source.waitForLedger()
	target := source.startTarget()
	run := target.makeDefaultRun()
	run.Purge.RunId = 1
	require.Nil(t, target.serveOnGateway(target.machines[0], &pb.Request{Write: makeClaimOnly(run)}).Error)
	claim := requireCall(target.scenario, func(gateway *node.Node, done func(*purgepb.Claim, *pb.Error)) {
		gateway.Purges.Receipts.ReadClaim("job", func(claim *purgepb.Claim, _ uint64, failure *pb.Error) { done(claim, failure) })
	})
	target.restoreBackup(0, false)
	// This is what a node has sent for the run just before the shards closed.
	response := requireCall(target.scenario, func(gateway *node.Node, done func(*pb.Response, *pb.Error)) {
		gateway.Purges.Seals.SendPurge(shardpb.CopyWrite(run, claim.Id, 0, claim.Cutoff), func(response *pb.Response) { done(response, nil) })
	})
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, response.Error.GetCode())
	require.Equal(t, newer, target.readRow(0))
}

// makeReplacement returns a batch that purges a key, and puts key 9.
func (cluster *backupCluster) makeReplacement(name string, purgedIndex int) *pb.WriteRequest {
	write := cluster.makePurge(name, purgedIndex)
	write.Mutations = []*pb.Mutation{{Key: makeKey(9), Value: []byte("replacement " + name)}}
	return write
}

func TestRerunOfABatchWhosePutsARestoreHasLostIsRefused(t *testing.T) {
	source := startSource(t)
	source.commitWrite(source.makeReplacement("whole", 3))
	source.putRow()
	base := source.createBackup()
	named, unnamed := source.commitWrite(source.makeReplacement("partial", 1)), source.commitWrite(source.makeReplacement("", 4))
	source.commitWrite(source.makeKeyPurge("keys", 5))
	source.commitWrite(source.makeSealedPurge("sealed", 6))
	source.waitForLedger()
	target := source.startTarget().restoreBackup(base, true)
	require.Equal(t, []string{named.Id, unnamed.Id}, target.waitForRestore().PartialBatchIds)
	target.finishRestore()
	for _, cluster := range []*backupCluster{target, target.takeOverRepository()} {
		require.Zero(t, cluster.readRow(0))
		require.ErrorContains(t, cluster.serveRun(cluster.makeReplacement("partial", 1)).Error, "its puts may be lost")
		require.True(t, cluster.serveRun(cluster.makeReplacement("whole", 3)).Write.GetAlreadyRun())
		require.True(t, cluster.serveRun(cluster.makeKeyPurge("keys", 5)).Write.GetAlreadyRun())
	}
}

func TestSuccessorRefusesUnknownNamesUntilItHasReadTheLedger(t *testing.T) {
	source := startSource(t)
	source.createBackup()
	var lost *pb.Purge
	source.giveUp(func() {
		lost = source.commitWrite(source.makeDefaultRun())
		source.waitForLedger()
		source.store.InjectError = func(string) error {
			if slices.ContainsFunc(source.listRunning(), isRecovered) {
				return errors.New("injected error")
			}
			return nil
		}
	}, source.machines[:2], source.machines[2:])
	newer := source.putRow()
	source.finishRecoveryThrough(source.listRunning()[0])
	require.ErrorContains(t, source.serveRun(source.makeDefaultRun()).Error, "has read the ledger")
	source.store.InjectError = nil
	require.True(t, source.waitUntil(func() bool { return source.hasReceipt(lost) }, time.Minute))
	source.runFor(time.Second)
	require.Equal(t, lost.Cutoff, source.commitWrite(source.makeDefaultRun()).Cutoff)
	require.Equal(t, newer, source.readRow(0))
}

func TestRestoredHeldPurgeIsErasedAndExpiresOnlyAfterItsRelease(t *testing.T) {
	source := startSource(t)
	source.putRow()
	source.holdRow()
	held := source.commitWrite(source.makeDefaultRun())
	source.setReceiptRetention(source.machines[0], 20)
	source.createBackup()
	source.waitForLedger()
	target := source.startTarget().restoreBackup(0, false)
	target.runFor(time.Minute)
	releaseTime := hlc.FromTime(target.world.GetWallTime())
	require.Nil(t, target.waitForCall(func(done func(*pb.Error)) { target.releaseHold("case", done) }))
	target.waitForPurge(held)
	progress, failure := target.getErasureProgress(target.machines[0])
	require.Nil(t, failure)
	erasureTime, err := target.newCatalog().RecordErasureTime(t.Context(), held, progress)
	require.NoError(t, err)
	require.Greater(t, erasureTime, releaseTime)
	target.runFor(10 * time.Second)
	require.True(t, target.hasReceipt(held))
	require.True(t, target.waitUntil(func() bool { return !target.hasReceipt(held) }, time.Minute))
}

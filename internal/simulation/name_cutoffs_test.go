package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/node"
)

// makeKeyPurge returns a named batch of point deletes with a new request ID.
func (scenario *scenario) makeKeyPurge(name string, keyIndexes ...int) *pb.WriteRequest {
	write := scenario.makePurge(name)
	for _, index := range keyIndexes {
		write.Mutations = append(write.Mutations, &pb.Mutation{Key: makeKey(index), Delete: true})
	}
	return write
}

func TestRerunOfInterruptedPointDeletesRemovesNoNewerRow(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t := scenario.t
		for name, rangeDeletes := range map[string][]*pb.Span{"by key": nil, "with a span": {makeKeySpan(3, 4)}} {
			makeRun := func(suffix string) *pb.WriteRequest {
				write := scenario.makeKeyPurge(name+suffix, 1, 8)
				if write.RangeDeletes = rangeDeletes; rangeDeletes != nil {
					write.Cutoff = scenario.servePut(gateway, 3)
				}
				return write
			}
			scenario.servePut(gateway, 1)
			scenario.servePut(gateway, 8)
			scenario.servePurge(gateway, makeClaimOnly(makeRun("")))
			scenario.servePut(gateway, 2)
			scenario.servePurge(gateway, makeRun(""))
			require.False(t, scenario.hasRow(gateway, 1) || scenario.hasRow(gateway, 8))

			// The second run is interrupted too, and its write arrives after the newer row.
			scenario.servePut(gateway, 1)
			scenario.servePurge(gateway, makeClaimOnly(makeRun(", newer")))
			second := makeRun(", newer")
			second.Purge.RunId = 2
			require.Nil(t, scenario.serveOnGateway(gateway, &pb.Request{Write: makeClaimOnly(second)}).Error)
			scenario.servePut(gateway, 8)
			second.Purge.KeepsClaim = true
			require.ErrorContains(t, scenario.serveOnGateway(gateway, &pb.Request{Write: second}).Error, "would remove the newer row")
			require.ErrorContains(t, scenario.serveWrite(gateway, makeRun(", newer")).Error, "would remove the newer row")
			_, failure := scenario.previewPurge(gateway, makeRun(", newer"))
			require.ErrorContains(t, failure, "would remove the newer row")
			require.True(t, scenario.hasRow(gateway, 1) && scenario.hasRow(gateway, 8))
		}
	})
}

func TestRerunOfInterruptedPointDeletesKeepsARowThatPrecedesOnlyItsCommit(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t := scenario.t
		for _, keyIndexes := range [][]int{{1}, {1, 8}, {8, 1}} {
			name := fmt.Sprint(keyIndexes)
			scenario.servePurge(gateway, makeClaimOnly(scenario.makeKeyPurge(name, keyIndexes...)))
			isSent := false
			scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
				isNamed := request.Request.GetWrite().GetPurge().GetName() != ""
				isSent = isSent || isNamed
				return isNamed
			})
			var response *pb.Response
			rerun := scenario.makeKeyPurge(name, keyIndexes...)
			rerun.Id = nil // The node repeats an aborted write.
			gateway.process.Post(func() { scenario.serveWithSteps(gateway.node, rerun, func(result *pb.Response) { response = result }) })
			require.True(t, scenario.runUntil(func() bool { return isSent }, time.Second))
			scenario.servePut(gateway, keyIndexes[0])
			scenario.world.SetFilter(nil)
			require.True(t, scenario.runUntil(func() bool { return response != nil }, time.Minute))
			require.True(t, scenario.hasRow(gateway, keyIndexes[0]))
			require.NotNil(t, response.Error)
			require.ErrorContains(t, scenario.serveWrite(gateway, rerun).Error, "would remove the newer row")
		}
	})
}

func TestRerunThatSpecifiesAnotherCutoffDifferentlyIsRefused(t *testing.T) {
	t.Parallel()
	scenario := startTwoShardScenario(t, 1)
	gateway, arguments := scenario.machines[4], []string{"", pb.DefaultCutoffArgument, "--written-before 1ns"}
	for _, firstArgument := range arguments {
		for _, secondArgument := range arguments {
			makeRun := func(argument string, cutoff uint64) *pb.WriteRequest {
				write := scenario.makePurge(firstArgument+"/"+secondArgument, 1)
				write.Cutoff, write.Purge.CutoffArgument = cutoff, argument
				return write
			}
			first := scenario.servePurge(gateway, makeRun(firstArgument, scenario.servePut(gateway, 1)))
			require.True(t, scenario.servePurge(gateway, makeRun(secondArgument, first.Cutoff)).AlreadyRun)
			response := scenario.serveWrite(gateway, makeRun(secondArgument, scenario.servePut(gateway, 1)))
			if firstArgument == secondArgument {
				require.True(t, response.Write.GetAlreadyRun())
			} else {
				require.ErrorContains(t, response.Error, "with the cutoff", "%q, then %q", firstArgument, secondArgument)
			}
		}
	}
}

// loadEditedRow gives the key of makeBatch's put, which must be deleted, another value with the timestamp origin.
func (cluster *backupCluster) loadEditedRow(origin uint64) {
	load := &pb.LoadRequest{AsOf: cluster.putRow(), Rows: []*pb.Row{{Key: makeKey(2), Value: []byte("edited"), Timestamp: origin}}}
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.LoadResponse, *pb.Error)) {
		gateway.Coordinator.LoadRows(load, "", done)
	})
	require.True(cluster.t, cluster.hasRow(cluster.machines[0], 2))
}

// visitAgingClusters calls visit while the versions leave the history and are compacted, after a restart, and after a restore.
func (cluster *backupCluster) visitAgingClusters(visit func(*backupCluster)) {
	for range 2 * cluster.erasureDeadline / time.Second {
		visit(cluster)
		cluster.runFor(time.Second)
	}
	cluster.powerOffAll()
	cluster.requireProgress(cluster.findProblem)
	visit(cluster)

	cluster.createBackup()
	cluster.waitForLedger()
	target := cluster.startTarget()
	require.Nil(cluster.t, target.tryRestore(&pb.RestoreClusterRequest{}))
	target.waitForRestore()
	visit(target)
}

func TestRerunIsNotComparedWithALoadedRow(t *testing.T) {
	for _, name := range []string{"range delete", "named point delete", "unnamed point delete", "unnamed point delete in one shard"} {
		t.Run(name, func(t *testing.T) {
			source := startSource(t)
			makeBatch := func(cluster *backupCluster) *pb.WriteRequest {
				batch := cluster.makeBatch("job", 1)
				if strings.HasSuffix(name, "in one shard") {
					batch.Mutations = batch.Mutations[:1]
				}
				return batch
			}
			first := source.commitWrite(makeBatch(source))
			switch name {
			case "range delete":
				source.commitWrite(source.makePurge("", 2))
			case "named point delete":
				source.commitWrite(source.makeKeyPurge("redaction", 2))
			default:
				source.commitWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(2), Delete: true}}})
			}
			source.loadEditedRow(first.CommitTimestamp)
			source.visitAgingClusters(func(cluster *backupCluster) {
				var checked assert.TestingT = t
				if cluster != source && strings.HasPrefix(name, "unnamed") { // A backup keeps no request IDs.
					checked = knownbug.ExpectFailure(t, "rerun-refused-after-import")
				}
				response := cluster.serveWrite(cluster.listRunning()[0], makeBatch(cluster))
				if response.Error != nil {
					require.ErrorContains(t, response.Error, "has committed as purge "+first.Id)
				}
				assert.Equal(checked, first.Id, response.Write.GetPurgeId())
			})
		})
	}
}

func TestRerunWithOtherValuesIsRefusedForAnOldBatchInOneShard(t *testing.T) {
	cluster := startSource(t)
	makeBatch := func(cluster *backupCluster, value string) *pb.WriteRequest {
		batch := cluster.makePurge("job", 1)
		batch.Mutations = []*pb.Mutation{{Key: makeKey(2), Value: []byte(value)}}
		return batch
	}
	cluster.commitWrite(makeBatch(cluster, "first"))
	cluster.visitAgingClusters(func(cluster *backupCluster) {
		require.ErrorContains(t, cluster.serveWrite(cluster.listRunning()[0], makeBatch(cluster, "other")).Error, "a value differs")
	})
}

func TestRerunWithOtherValuesIsRefusedAfterLoadsAndARestore(t *testing.T) {
	cluster := startSource(t)
	first := cluster.commitWrite(cluster.makeBatch("job", 1))
	neighbor := &pb.Row{Key: append(makeKey(2), 'x'), Value: []byte("imported"), Timestamp: first.CommitTimestamp}
	load := &pb.LoadRequest{AsOf: cluster.putRow(), Rows: []*pb.Row{neighbor}}
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.LoadResponse, *pb.Error)) {
		gateway.Coordinator.LoadRows(load, "", done)
	})
	cluster.visitAgingClusters(func(cluster *backupCluster) {
		other := cluster.makeBatch("job", 1)
		other.Mutations[0].Value = []byte("other")
		require.ErrorContains(t, cluster.serveWrite(cluster.listRunning()[0], other).Error, "a value differs")
	})
}

func TestRerunWithOtherValuesIsRefusedAfterAnUndo(t *testing.T) {
	cluster := startSource(t)
	batch := cluster.makeBatch("job", 1)
	first, mistake := cluster.commitWrite(batch), cluster.commitWrite(cluster.makePurge("", 2))
	row := &pb.Row{Key: makeKey(2), Value: batch.Mutations[0].Value, Timestamp: first.CommitTimestamp}
	load := &pb.LoadRequest{AsOf: mistake.CommitTimestamp - 1, Rows: []*pb.Row{row}, UndonePurgeIds: cluster.markPurgeUndone(mistake)}
	requireCall(cluster.scenario, func(gateway *node.Node, done func(*pb.LoadResponse, *pb.Error)) {
		gateway.Coordinator.LoadRows(load, "", done)
	})
	cluster.visitAgingClusters(func(cluster *backupCluster) {
		other := cluster.makeBatch("job", 1)
		require.Equal(t, first.Id, cluster.commitWrite(cluster.makeBatch("job", 1)).Id)
		other.Mutations[0].Value = []byte("other")
		failure := cluster.serveWrite(cluster.listRunning()[0], other).Error
		require.Contains(t, failure.GetMessage(), "a value differs")
	})
}

func TestReceiptIsKeptForTheRetentionAfterARestoredDiskIsErased(t *testing.T) {
	const retention = 30 * time.Second
	runScenario(t, shortenHistory, func(scenario *scenario) {
		t, gateway, restored := scenario.t, scenario.machines[0], scenario.machines[4]
		scenario.setReceiptRetention(gateway, uint64(retention.Seconds()))
		require.Nil(t, scenario.tryWrite(scenario.makePut(1)))
		scenario.runFor(time.Second)
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(1, 2)
		hasReceipt := func() bool {
			names, _ := scenario.listReceiptNames(gateway, &pb.ListPurgesRequest{})
			return len(names) > 0
		}
		scenario.requireErasure(receipt)
		scenario.runFor(5 * time.Second)
		scenario.runBrieflyOnCopy(restored, backup)
		scenario.runFor(2 * retention)
		scenario.requireRestoredDisk(receipt, restored)
		require.True(t, hasReceipt())

		restored.scheduleStart(0)
		scenario.requireErasure(receipt)
		scenario.runFor(retention - 5*time.Second)
		require.True(t, hasReceipt())
		scenario.runFor(retention)
		require.False(t, hasReceipt())
	})
}

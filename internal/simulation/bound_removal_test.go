package simulation

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/merge/mergepb"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/placement"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) isErased(receipt *pb.Purge) bool {
	return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED
}

func (scenario *scenario) hasBound(key []byte) bool {
	return slices.ContainsFunc(scenario.listDataShards(), func(descriptor *pb.ShardDescriptor) bool { return bytes.Equal(descriptor.Start, key) })
}

// The hold keeps a row that lies between the bound and the first remaining row. The merge follows a purge of other keys.
func TestBoundLeavesUnderAHoldThatKeepsItsRowsAndOtherReceipts(t *testing.T) {
	t.Parallel()
	for name, heldKey := range map[string][]byte{"other key": makeKey(4), "no version": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
				scenario.putEveryKey()
				key := scenario.splitAtNewRow()
				receipt := scenario.purgeKeys(3, 4)
				scenario.machines[founderCount-1].powerOff(2 * scenario.erasureDeadline)
				scenario.runFor(scenario.historyDuration + 3*time.Second)
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", makeKeySpan(1, 8).GetKeySpan(), 0, done) }))
				heldValue := scenario.drawValue()
				if heldKey != nil {
					require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: heldKey, Value: heldValue}}}))
					scenario.deleteRow(heldKey)
				} else {
					scenario.putKey(6, 1) // The empty shard inherits the hash of this value.
				}
				other, wasErased := scenario.purgeKeys(0, 1), false
				for range 5 * scenario.erasureDeadline / (100 * time.Millisecond) {
					scenario.runBriefly()
					isErased := scenario.isErased(other)
					require.False(t, wasErased && !isErased)
					wasErased = isErased
				}
				assert.True(t, wasErased)
				assert.True(t, scenario.isErased(receipt))
				assert.Zero(t, scenario.countKey(key))
				assert.Equal(t, heldKey != nil, scenario.machines[0].countValue(heldValue) > 0)
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
			})
		})
	}
}

// A row arrives between the split that empties the source and the merge.
func TestMergeOfAPurgedBoundMovesNoRowToFewerVoters(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.givesUpEntries = true // The invariants of replication expect equal voter counts.
	})
	scenario.putKey(9, 1)
	key := scenario.splitAtNewRow()
	scenario.runFor(2 * time.Second)
	leader, descriptor := scenario.machines[0], scenario.findShard(firstShard).descriptor
	scenario.transferLeader(firstShard, leader)
	scenario.runFor(time.Second)
	change := &shardpb.ChangeReplicas{Generation: descriptor.Generation, Replicas: descriptor.Replicas[:founderCount-1]}
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
		leader.process.Post(func() {
			command := &shardpb.Command{Kind: &shardpb.Command_ChangeReplicas{ChangeReplicas: change}}
			leader.findReplica(firstShard).Propose(command, func(result shard.Result) { done(result.Error) })
		})
	}))
	scenario.runFor(time.Second)
	scenario.purgeKeys(3, 4)
	require.True(t, scenario.waitUntil(func() bool { return len(scenario.listDataShards()) == 3 }, scenario.erasureDeadline))
	scenario.putKey(5, 1)
	require.True(t, scenario.hasBound(key))
	require.True(t, scenario.waitUntil(func() bool { return !scenario.hasBound(key) }, 2*scenario.erasureDeadline))
	for _, descriptor := range scenario.listDataShards() {
		if descriptor.GetKeySpan().ContainsKey(makeKey(5)) {
			assert.Equal(t, founderCount, descriptor.CountVoters())
		}
	}
}

// The row at the bound is deleted first, as by a policy. The purge of the other rows is in the history when that deletion leaves it.
func TestMergeOfAPurgedBoundCopiesNoLargeHistory(t *testing.T) {
	t.Parallel()
	const splitBytes = 256 << 10
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 10*time.Second, 60*time.Second, splitBytes
	}, func(scenario *scenario) {
		key := scenario.splitAtNewRow()
		for index := range 16 {
			put := &pb.Mutation{Key: fmt.Appendf(makeKey(5), "/%02d", index), Value: scenario.drawPadding(splitBytes / 32)}
			require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}))
		}
		first := scenario.deleteRow(key)
		scenario.runFor(scenario.historyDuration * 3 / 4)
		offboarding := scenario.purgeKeys(3, 9)
		scenario.requireKeyErasure(first, key, scenario.runBriefly)
		scenario.requireKeyErasure(offboarding, key, scenario.runBriefly)
		assert.Len(t, scenario.listDataShards(), 1)
		var copiedBytes uint64
		for _, leader := range scenario.machines {
			copiedBytes += leader.node.Directory.Merges.GetStats().CopiedBytes
		}
		assert.Less(t, copiedBytes, uint64(splitBytes/4))
	})
}

// The node lists its shards as complete again after the loss. The one that ends at the bound then splits.
func TestRecordOfLostDataKeepsNoDeletedBound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key, damaged := scenario.splitAtNewRow(), scenario.machines[founderCount-1]
		scenario.runFor(2 * time.Second)
		damaged.kill(time.Millisecond)
		disk := damaged.copyDisk()
		for _, name := range disk.ListFiles() {
			if path.Ext(name) == ".log" {
				replaceFile(disk, name, nil)
			}
		}
		damaged.disk, damaged.isCorrupt, damaged.isRolledBack, scenario.damaged[damaged.id] = disk, true, true, true
		scenario.runFor(scenario.erasureDeadline)
		require.True(t, bytes.Contains(damaged.disk.ReadFile(dataDirectory+"/data-loss"), key))
		scenario.splitAt(2)
		scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, scenario.runBriefly)
	})
}

// The shards are too large to merge by size.
func TestBoundsOfAnEndedLoadJobKeepNoDeletedPrefix(t *testing.T) {
	t.Parallel()
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.splitBytes = 64 << 10
	}, func(scenario *scenario) {
		name := append(makeKey(3), "/customer-name"...)
		span := keyspan.Span{Start: append(bytes.Clone(name), '/'), End: append(bytes.Clone(name), '/'+1)}
		key := append(bytes.Clone(span.Start), "row"...)
		scenario.putRow(key)
		require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(8), Value: scenario.drawPadding(40 << 10)}}}))
		var job *pb.LoadJob
		request := &pb.CreateLoadJobRequest{Name: "job", Span: pb.NewSpan(span), DurationSeconds: 3600}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.createLoadJob(request, hold.LoadJobOwner{MayHold: true}, func(created *pb.LoadJob, failure *pb.Error) {
				job = created
				done(failure)
			})
		}))
		scenario.runFor(scenario.erasureDeadline)
		require.True(t, scenario.hasBound(span.End))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.runOnAnyNode(func(gateway *node.Node) {
				gateway.Purges.Holds.EndLoadJob(&pb.EndLoadJobRequest{Name: job.Name}, "", func(*pb.LoadJob) *pb.Error { return nil },
					func(_ *pb.LoadJob, failure *pb.Error) { done(failure) })
			})
		}))
		scenario.requireKeyErasure(scenario.deleteRow(key), name, scenario.runBriefly)
	})
}

// The directory itself has split at the name.
func TestBoundAfterTheDirectoryLeavesWithItsReceipt(t *testing.T) {
	t.Parallel()
	const name = "erase-customer-4711"
	scenario := startScenario(t, 1, configureAutomaticMerges)
	gateway, nameKey := scenario.machines[0], string(receipt.NameRow.MakeKey(name))
	scenario.servePurge(gateway, scenario.makePurge(name, 1))
	scenario.runFor(time.Second)
	scenario.splitAtSystemKeys(gateway, nameKey)
	scenario.runFor(2 * scenario.erasureDeadline)
	require.Equal(t, nameKey, string(gateway.node.Directory.GetRoute(identity.DirectoryShardID).Shard.End))
	scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{ReceiptRetentionSeconds: 1})
	scenario.runFor(4 * scenario.erasureDeadline)
	require.Nil(t, scenario.getDirectoryRow(gateway, nameKey))
	assert.Equal(t, identity.DirectoryEndKey, string(gateway.node.Directory.GetRoute(identity.DirectoryShardID).Shard.End))
	assert.Zero(t, scenario.countKey([]byte(name)))
	require.NoError(t, scenario.failure)
}

func TestPlanOfARecoveryKeepsNoDeletedBound(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureAutomaticMerges)
	scenario.putEveryKey()
	key := scenario.splitAtNewRow()
	scenario.runFor(2 * time.Second)
	scenario.recoverAmong(scenario.machines)
	scenario.runFor(5 * time.Second)
	scenario.finishRecoveryThrough(scenario.machines[0])
	receipt := scenario.purgeKeys(3, 4)
	require.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, 2*scenario.erasureDeadline))
	require.False(t, scenario.hasBound(key))
	for _, holder := range scenario.machines {
		for _, name := range holder.disk.ListFiles() {
			require.True(t, path.Base(name) == "recovery" || !bytes.Contains(holder.disk.ReadFile(name), key), name)
		}
	}
	assert.Zero(t, scenario.countKey(key))
}

// Merges are refused, as during a long move, until the deletions are overdue, so each bound holds the watermarks beside it at another timestamp.
func TestOverdueBoundsLeaveTheStoredWatermarks(t *testing.T) {
	t.Parallel()
	keyCount := 0
	for seed, deletionOrder := range [][]int{{0, 1, 2}, {2, 1, 0}, {2, 0, 1}} {
		runScript(t, uint64(seed), configureAutomaticMerges, func(scenario *scenario) {
			var keys [][]byte
			for index := range 3 {
				keys = append(keys, fmt.Appendf(makeKey(2+2*index), "/customer-%d-name", index))
				scenario.putRow(keys[index])
				require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
					scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(keys[index], done) })
				}))
			}
			scenario.runFor(2 * time.Second)
			refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_CONFLICT, "the test refuses merges")
			for _, target := range scenario.machines {
				target.node.Directory.Merges.CheckOffer = func(identity.ShardID, *mergepb.Offer) *pb.Error { return refusal }
			}
			receipts := make([]*pb.Purge, len(keys))
			for _, index := range deletionOrder {
				receipts[index] = scenario.deleteRow(keys[index])
				scenario.runFor(time.Second)
			}
			scenario.runFor(2 * scenario.erasureDeadline)
			require.True(t, scenario.hasBound(keys[1]))
			require.Greater(t, len(scenario.machines[0].node.Directory.GetWatermarks().Lagging), 1)
			refusal = nil
			isChecked := map[int]bool{}
			for stepCount := 0; len(isChecked) < len(keys); stepCount++ {
				require.Less(t, stepCount, int(4*scenario.erasureDeadline/(100*time.Millisecond)))
				for index, key := range keys {
					if !isChecked[index] && scenario.isErased(receipts[index]) {
						isChecked[index] = true
						keyCount += scenario.countKey(key)
					}
				}
				scenario.runBriefly()
			}
		})
	}
	assert.Zero(t, keyCount)
}

// The report of a follower that has not yet applied the leader's decision arrives after it.
func TestDelayedReportOfAMarkDoesNotMarkAKeptBoundAgain(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureAutomaticMerges)
	key := scenario.splitAtNewRow()
	scenario.runFor(2 * time.Second)
	scenario.putRow(append(bytes.Clone(key), "row"...))
	scenario.deleteRow(key)
	scenario.runBriefly()
	follower := scenario.machines[0]
	getState := func() *shard.State { return follower.node.Store.FindReplicaByKey(key, false).GetState() }
	marked := getState()
	require.NotZero(t, marked.Boundary.GetPurgeTimestamp())
	require.True(t, scenario.waitUntil(func() bool { return getState().Boundary.GetPurgeTimestamp() == 0 }, scenario.erasureDeadline))
	follower.process.Post(func() { follower.node.Directory.Merges.ReportBoundaryMark(marked) })
	assert.False(t, scenario.waitUntil(func() bool { return getState().Boundary.GetPurgeTimestamp() != 0 }, 2*time.Second))
}

// Another row keeps the bound, so the erasure needs no merge. The learner gets no snapshot.
func TestUnfinishedMoveDoesNotDelayErasureBesideAKeptBound(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		addSixthMachine(parameters)
	})
	key, learner := scenario.splitAtNewRow(), scenario.machines[founderCount]
	scenario.putRow(append(bytes.Clone(key), "row"...))
	scenario.runFor(2 * time.Second)
	scenario.dropChannel(transport.ChannelSnapshot, scenario.machines[:founderCount], []*machine{learner})
	request := &pb.MoveReplicaRequest{ShardId: scenario.listDataShards()[1].Id, FromNodeId: uint32(scenario.machines[0].id), ToNodeId: uint32(learner.id)}
	scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.MoveReplica(request, func(*pb.Error) {}) })
	isMoving := func() bool { return placement.IsChanging(scenario.listDataShards()[1]) }
	require.True(t, scenario.waitUntil(isMoving, 5*time.Second))
	receipt := scenario.deleteRow(key)
	assert.True(t, scenario.waitUntil(func() bool { return scenario.isErased(receipt) }, scenario.erasureDeadline))
	require.True(t, isMoving())
	require.NoError(t, scenario.failure)
}

package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/purge/hold"
)

// countKey searches every file for the last bytes of key, which no other key has.
func (scenario *scenario) countKey(key []byte) (count int) {
	for _, holder := range scenario.listRunning() {
		count += holder.countValue(key[len(key)-len(marker{}):])
	}
	return count
}

func (scenario *scenario) putRow(key []byte) {
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: scenario.drawValue()}}}))
}

// deleteRow returns what a receipt of the point delete would have.
func (scenario *scenario) deleteRow(key []byte) *pb.Purge {
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Delete: true}}}))
	acknowledged := scenario.history.acknowledged
	return &pb.Purge{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}, CommitTimestamp: acknowledged[len(acknowledged)-1].Commit}
}

func (scenario *scenario) requireLoadJob(span *pb.Span) {
	request := &pb.CreateLoadJobRequest{Name: "job", Span: span, DurationSeconds: 3600}
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.createLoadJob(request, hold.LoadJobOwner{MayHold: true}, func(_ *pb.LoadJob, failure *pb.Error) { done(failure) })
	}))
}

// requireKeyErasure calls runStep until receipt is erased, which must be by its deadline. No file may then have key.
func (scenario *scenario) requireKeyErasure(receipt *pb.Purge, key []byte, runStep func()) {
	for {
		now := uint64(scenario.listRunning()[0].node.Loop.GetWallTime().UnixNano())
		described := scenario.describeErasure(receipt)
		if described.State == pb.PurgeState_PURGE_STATE_ERASED {
			break
		}
		require.Less(scenario.t, time.Duration(now-receipt.CommitTimestamp), scenario.erasureDeadline, "%v", described.Delays)
		runStep()
	}
	assert.Zero(scenario.t, scenario.countKey(key))
}

func (scenario *scenario) runBriefly() { scenario.runFor(100 * time.Millisecond) }

// Each function deletes the row at key, which lies between keys 3 and 4 and is a shard bound.
var boundDeletions = map[string]func(scenario *scenario, key []byte) *pb.Purge{
	"point delete": (*scenario).deleteRow,
	"newer row in the span": func(scenario *scenario, _ []byte) *pb.Purge {
		defer scenario.putKey(6, 1)
		return scenario.purgeKeys(3, 8)
	},
	"load job in the previous shard": func(scenario *scenario, _ []byte) *pb.Purge {
		scenario.requireLoadJob(makeKeySpan(0, 2))
		return scenario.purgeKeys(3, 4)
	},
	"load job in the same shard": func(scenario *scenario, _ []byte) *pb.Purge {
		scenario.requireLoadJob(makeKeySpan(6, 8))
		return scenario.purgeKeys(3, 10)
	},
	"destroyed node": func(scenario *scenario, _ []byte) *pb.Purge {
		lost := scenario.machines[founderCount-1]
		lost.powerOff(forever)
		scenario.damaged[lost.id] = true
		lost.replaceDisk()
		scenario.runFor(20 * time.Second)
		return scenario.purgeKeys(3, 4)
	},
	"released hold": func(scenario *scenario, key []byte) *pb.Purge {
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", makeKeySpan(3, 5).GetKeySpan(), 0, done) }))
		receipt := scenario.deleteRow(key)
		scenario.runFor(3 * time.Second)
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
		return receipt
	},
}

func TestDeletedBoundLeavesEveryFile(t *testing.T) {
	for name, deleteBound := range boundDeletions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				runScript(t, seed, configureAutomaticMerges, func(scenario *scenario) {
					scenario.putEveryKey()
					key := scenario.splitAtNewRow()
					require.NotZero(t, scenario.countKey(key))
					scenario.requireKeyErasure(deleteBound(scenario, key), key, scenario.runBriefly)
				})
			}
		})
	}
}

func TestNarrowerPurgesDoNotReplaceTheMarkOfABound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline = 20*time.Second, 52*time.Second
	}, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		receipt := scenario.purgeKeys(1, 9)
		for _, end := range []int{8, 7} {
			scenario.runFor(scenario.historyDuration - time.Second)
			scenario.purgeKeys(3, end)
		}
		scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
	})
}

func TestBoundOfARowThatAPolicyRemovedIsMergedAway(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		scenario.setRetention(2, 5, time.Second)
		scenario.runFor(2 * scenario.erasureDeadline)
		for _, descriptor := range scenario.listDataShards() {
			assert.NotEqual(t, key, descriptor.Start)
		}
		assert.Zero(knownbug.ExpectFailure(t, "known-bound-in-policy-receipt"), scenario.countKey(key))
	})
}

func TestLoadJobKeepsNoDeletedKeyOfItsNeighbor(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
		key := append(makeKey(7), "/customer-name/"...)
		scenario.requireLoadJob(makeKeySpan(0, 2))
		scenario.putRow(key)
		scenario.deleteRow(key)
		scenario.runFor(scenario.erasureDeadline)
		assert.Zero(t, scenario.countKey(key))
	})
}

// The seals exceed what a merge carries.
func TestSealsDoNotDelayTheErasureOfABound(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.budgets.SealBytes, parameters.budgets.SegmentBytes = 1<<30, 1<<20
	})
	key, random := scenario.splitAtNewRow(), rand.NewChaCha8([32]byte{})
	for range 40 {
		write := &pb.WriteRequest{Purge: &pb.PurgeOptions{Seal: true}}
		for range 16 {
			suffix := make([]byte, 8000)
			_, _ = random.Read(suffix) // It cannot fail.
			write.RangeDeletes = append(write.RangeDeletes, pb.NewSpan(keyspan.FromKey(append(makeKey(7), suffix...))))
		}
		require.Nil(t, scenario.serveWrite(scenario.machines[0], write).Error)
	}
	require.Contains(t, scenario.tryMerge().GetMessage(), "bytes of seals")
	scenario.requireKeyErasure(scenario.purgeKeys(3, 9), key, func() { scenario.runFor(time.Second) })
}

// The shard that takes over the purged keys splits more often than the directory erases a replaced record.
func TestSplitsDoNotDelayTheErasureOfABound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline = 10*time.Second, 60*time.Second
	}, func(scenario *scenario) {
		key, splitCount := scenario.splitAtNewRow(), 0
		scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, func() {
			splitCount++
			bound := fmt.Appendf(makeKey(1), "/%03d", splitCount)
			scenario.machines[0].process.Post(func() { scenario.machines[0].node.Directory.SplitShard(bound, func(*pb.Error) {}) })
			scenario.runFor(3 * time.Second)
		})
	})
}

// The previous shard always has a cross-shard write, which takes several log rounds.
func TestSlowDisksDoNotDelayTheErasureOfABound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.erasureDeadline, parameters.budgets.SegmentBytes = 30*time.Second, 1<<20
	}, func(scenario *scenario) {
		scenario.splitAt(1)
		key, gateway := scenario.splitAtNewRow(), scenario.machines[0]
		receipt := scenario.purgeKeys(3, 4)
		for _, slow := range scenario.machines {
			slow.process.SetTaskLatency(env.TaskLog, simenv.Latency{Min: 70 * time.Millisecond, Max: 71 * time.Millisecond})
		}
		batchCount, isWriting := 0, true
		var sendBatch func()
		sendBatch = func() {
			batchCount++
			write := &pb.WriteRequest{Mutations: []*pb.Mutation{
				{Key: fmt.Appendf(makeKey(0), "/%d", batchCount), Delete: true}, {Key: fmt.Appendf(makeKey(2), "/%d", batchCount), Delete: true},
			}}
			gateway.node.Serve(&pb.Request{Write: write}, func(*pb.Response) {})
			if isWriting {
				gateway.node.Loop.Schedule(50*time.Millisecond, sendBatch)
			}
		}
		gateway.process.Post(sendBatch)
		scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
		isWriting = false
	})
}

// The sample of versions has only the deleted rows near its middle.
func TestSplitBySizeTakesNoKeyOfADeletedRow(t *testing.T) {
	t.Parallel()
	runScript(t, 0, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.historyDuration, parameters.erasureDeadline, parameters.splitBytes = 10*time.Second, 40*time.Second, 64<<10
	}, func(scenario *scenario) {
		prefix, write := append(makeKey(3), "/customer-name/"...), new(pb.WriteRequest)
		for _, key := range [][]byte{makeKey(1), makeKey(8)} {
			put := &pb.Mutation{Key: key, Value: scenario.drawPadding(20 << 10)}
			require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{put}}))
		}
		for suffix := range byte(20) {
			write.Mutations = append(write.Mutations, &pb.Mutation{Key: append(bytes.Clone(prefix), suffix), Value: scenario.drawPadding(2 << 10)})
		}
		require.Nil(t, scenario.tryWrite(write))
		var receipt *pb.Purge
		for _, put := range write.Mutations {
			receipt = scenario.deleteRow(put.Key)
		}
		require.Len(t, scenario.listDataShards(), 1)
		require.True(t, scenario.waitUntil(func() bool { return len(scenario.listDataShards()) > 1 }, scenario.historyDuration))
		assert.False(t, bytes.HasPrefix(scenario.listDataShards()[1].Start, prefix))
		scenario.requireKeyErasure(receipt, prefix, scenario.runBriefly)
	})
}

// A leader of release 0.8.0 did not mark a split inside a purge that a merge had divided, but its followers of release 0.9.0 did.
func TestMarkOfOnlyTheFollowersRemovesABound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		scenario := startScenario(t, seed, func(parameters *parameters) {
			configureAutomaticMerges(parameters)
			parameters.historyDuration = 3 * time.Second
		})
		key := scenario.splitAtNewRow()
		receipt, purgeTime := scenario.purgeKeys(3, 4), scenario.getTime()
		scenario.runFor(time.Second)
		for _, holder := range scenario.machines {
			if local := holder.node.Store.FindReplicaByKey(key, false); local.IsLeader() {
				local.GetState().Boundary.PurgeTimestamp, local.GetState().Boundary.MarkTimestamp = 0, 0
			}
		}
		for scenario.describeErasure(receipt).State != pb.PurgeState_PURGE_STATE_ERASED {
			require.Less(t, scenario.getTime()-purgeTime, scenario.erasureDeadline)
			scenario.runBriefly()
		}
		scenario.requireKeyErasure(receipt, key, scenario.runBriefly)
	}
}

// The tables of the released shard are not rewritten yet when the merge is offered.
func TestMergeAfterAHoldKeepsAPurgeErased(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureHolds, func(scenario *scenario) {
		scenario.putEveryKey()
		held := keyspan.Span{End: makeKey(5)}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", held, 0, done) }))
		scenario.purgeKeys(1, 2)
		receipt := scenario.purgeKeys(7, 8)
		scenario.runFor(2 * scenario.erasureDeadline)
		for _, slow := range scenario.machines {
			slow.process.SetTaskLatency(env.TaskBackground, simenv.Latency{Min: 8 * time.Second, Max: 9 * time.Second})
		}
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
		for range 100 {
			if len(scenario.listDataShards()) > 1 {
				scenario.offerMergeOf(scenario.listDataShards()[1])
			}
			scenario.runFor(200 * time.Millisecond)
			require.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
		}
		assert.Len(t, scenario.listDataShards(), 1)
		for _, slow := range scenario.machines {
			slow.process.SetTaskLatency(env.TaskBackground, simenv.Latency{})
		}
	})
}

// The shard before the bound lags for a while, so the cluster's watermarks end a span at the bound.
func TestStoredWatermarksKeepNoDeletedBound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		held := keyspan.Span{Start: makeKey(8)}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", held, 0, done) }))
		scenario.runFor(scenario.erasureDeadline)
		slow := scenario.machines[founderCount-1].process
		slow.SetTaskLatency(env.TaskBackground, simenv.Latency{Min: scenario.erasureDeadline, Max: scenario.erasureDeadline + time.Second})
		scenario.purgeKeys(1, 2)
		scenario.runFor(2 * scenario.erasureDeadline)
		slow.SetTaskLatency(env.TaskBackground, simenv.Latency{})
		scenario.runFor(2 * scenario.erasureDeadline)
		scenario.requireKeyErasure(scenario.purgeKeys(3, 4), key, scenario.runBriefly)
	})
}

// Each compaction of one node takes three erasure deadlines.
func TestLaggingNodeKeepsNoDeletedBound(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, configureAutomaticMerges)
	scenario.putEveryKey()
	key := scenario.splitAtNewRow()
	scenario.runFor(scenario.erasureDeadline)
	held := keyspan.Span{Start: makeKey(8)}
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", held, 0, done) }))
	scenario.runFor(2 * scenario.erasureDeadline)
	slow := scenario.machines[founderCount-1].process
	slow.SetTaskLatency(env.TaskBackground, simenv.Latency{Min: 60 * time.Second, Max: 61 * time.Second})
	scenario.purgeKeys(4, 8)
	scenario.runFor(30 * time.Second)
	receipt := scenario.purgeKeys(3, 4)
	scenario.runFor(2 * scenario.erasureDeadline)
	slow.SetTaskLatency(env.TaskBackground, simenv.Latency{})
	isErased := func() bool { return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED }
	require.True(t, scenario.waitUntil(isErased, 10*scenario.erasureDeadline))
	assert.Zero(t, scenario.countKey(key))
}

// The hold keeps no row of the purge. A node is down, so that no merge runs before the held history is due for erasure.
func TestLaterHoldDoesNotDelayTheErasureOfABound(t *testing.T) {
	t.Parallel()
	runScript(t, 0, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		receipt := scenario.purgeKeys(3, 4)
		scenario.machines[founderCount-1].powerOff(2 * scenario.erasureDeadline)
		scenario.runFor(scenario.historyDuration + 3*time.Second)
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.createHold("case", makeKeySpan(1, 8).GetKeySpan(), 0, done) }))
		scenario.runFor(5 * scenario.erasureDeadline)
		assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
		assert.Zero(t, scenario.countKey(key))
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold("case", done) }))
		scenario.runFor(scenario.erasureDeadline)
		assert.Equal(t, pb.PurgeState_PURGE_STATE_ERASED, scenario.describeErasure(receipt).State)
	})
}

package simulation

import (
	"bytes"
	"fmt"
	"math/rand/v2"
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
	"github.com/wilvane/tidemark/internal/replica"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// sourceShard follows firstShard, and has keys 5 to 9.
const sourceShard = firstShard + 1

// runMergeScenario runs script once both data shards have logged a GC threshold.
func runMergeScenario(t *testing.T, script func(*scenario)) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		scenario.runFor(2 * time.Second)
		script(scenario)
	})
}

func (scenario *scenario) listDataShards() (descriptors []*pb.ShardDescriptor) {
	for _, listed := range scenario.listShards() {
		if !listed.descriptor.GetShardID().IsSystem() {
			descriptors = append(descriptors, listed.descriptor)
		}
	}
	slices.SortFunc(descriptors, func(left, right *pb.ShardDescriptor) int { return bytes.Compare(left.Start, right.Start) })
	return descriptors
}

func (scenario *scenario) tryMerge() *pb.Error {
	source := scenario.listDataShards()[1]
	return scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runOnAnyNode(func(gateway *node.Node) {
			gateway.Directory.MergeShard(source, nil, func(response *pb.MergeShardResponse, failure *pb.Error) {
				assert.Empty(scenario.t, response.GetProgress())
				done(failure)
			})
		})
	})
}

// offerMerge makes one attempt to merge sourceShard.
func (scenario *scenario) offerMerge() {
	scenario.offerMergeOf(scenario.findShard(sourceShard).descriptor)
}

func (scenario *scenario) offerMergeOf(source *pb.ShardDescriptor) {
	offer := &mergepb.Offer{Reason: mergepb.Reason_REASON_COMMAND, ShardId: source.Id, Start: source.Start}
	scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.Merges.SendOffer(offer, func(*pb.Error) {}) })
}

func (scenario *scenario) runUntilMergePhase(id identity.ShardID, phase shardpb.Merge_Phase) {
	scenario.requireCondition(func() bool {
		return slices.ContainsFunc(scenario.listRunning(), func(holder *machine) bool {
			local := holder.node.Store.FindReplica(id)
			return local != nil && local.GetState().Merge.GetPhase() == phase
		})
	})
}

var mergePhases = map[string]func(*scenario){
	"copying":  func(scenario *scenario) { scenario.runUntilMergePhase(firstShard, shard.MergeCopying) },
	"frozen":   func(scenario *scenario) { scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen) },
	"finished": func(scenario *scenario) { scenario.runUntilMergePhase(firstShard, shard.MergeFinished) },
	"finish logged": func(scenario *scenario) {
		scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
		scenario.requireCondition(scenario.listVoters()[0].findReplica(firstShard).HasUnappliedChange)
		scenario.runFor(time.Duration(scenario.random.Int64N(int64(2 * time.Millisecond))))
	},
}

func TestMergeDelaysWritesAndCutoffsBriefly(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		scenario.putEveryKey()
		scenario.offerMerge()
		for deadline := scenario.getTime() + 5*time.Second; len(scenario.listDataShards()) > 1; {
			for _, call := range []func(){
				func() { scenario.putKey(9, 1) },
				func() { require.Nil(scenario.t, scenario.tryWrite(scenario.makePuts(1, 9))) },
				func() { scenario.requireCutoff(scenario.machines[0]) },
			} {
				startTime := scenario.getTime()
				call()
				require.Less(scenario.t, scenario.getTime()-startTime, 100*time.Millisecond)
			}
			require.Less(scenario.t, scenario.getTime(), deadline)
		}
	})
}

func TestMergeSurvivesTheLossOfALeaderInEachPhase(t *testing.T) {
	for name, reachPhase := range mergePhases {
		for _, victimIndex := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s, leader %d", name, victimIndex), func(t *testing.T) {
				runMergeScenario(t, func(scenario *scenario) {
					scenario.separateLeaders()
					scenario.offerMerge()
					reachPhase(scenario)
					scenario.machines[victimIndex].powerOff(forever)
					scenario.runFor(4 * time.Second)
					scenario.putEveryKey()
					require.Nil(scenario.t, scenario.tryScan())
				})
			})
		}
	}
}

// Three nodes lose power and two never return, so every shard needs the recovery. No acknowledged write is lost.
func TestRecoveryInEachPhaseOfAMerge(t *testing.T) {
	for name, reachPhase := range mergePhases {
		t.Run(name, func(t *testing.T) {
			runMergeScenario(t, func(scenario *scenario) {
				scenario.putEveryKey()
				scenario.purgeKeys(8, 9)
				scenario.offerMerge()
				reachPhase(scenario)
				for position, index := range scenario.random.Perm(founderCount) {
					scenario.machines[index].powerOff([]time.Duration{time.Millisecond, forever}[position/3])
				}
				scenario.runFor(time.Second)
				scenario.recoverAmong(scenario.listRunning())
				scenario.runFor(5 * time.Second)
				require.NoError(scenario.t, scenario.findUnfinishedMerge())
				gateway := scenario.listRunning()[0]
				assert.True(scenario.t, scenario.hasRow(gateway, 9))
				assert.False(scenario.t, scenario.hasRow(gateway, 8))
				scenario.endFaults()
				scenario.allowRecovery()
			})
		})
	}
}

// The members' disks are from the time of the freeze, so the merge is given up.
func TestRecoveryThatLosesAMergeUnfreezesItsSource(t *testing.T) {
	configure := func(parameters *parameters) { parameters.shardCount, parameters.givesUpEntries = 2, true }
	runScenario(t, configure, func(scenario *scenario) {
		scenario.runFor(2 * time.Second)
		scenario.putEveryKey()
		scenario.offerMerge()
		scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
		scenario.giveUp(func() {
			scenario.runFor(2 * time.Second)
			require.Len(scenario.t, scenario.listDataShards(), 1)
		}, scenario.machines[3:], scenario.machines[:3])
		scenario.putEveryKey()
		assert.Len(scenario.t, scenario.listDataShards(), 2)
		scenario.endFaults()
		scenario.allowRecovery()
	})
}

// Neither a frozen source nor one that has missed its freeze binds the writes of the merged shard.
func TestSourceOfAMergeCountsInNoLaterCutoff(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		leader := scenario.separateLeaders()
		source := leader.findReplica(sourceShard)
		staleReport := leader.node.Store.Voters.MakeVoterReport(source)
		require.True(scenario.t, staleReport.CountsFor(source.GetState().Descriptor, source.GetID()))
		scenario.offerMerge()
		scenario.requireCondition(source.HasUnappliedChange)
		assert.Nil(scenario.t, leader.node.Store.Voters.MakeVoterReport(source))
		scenario.requireCondition(func() bool { return source.GetState().IsFrozen() })
		assert.Nil(scenario.t, leader.node.Store.Voters.MakeVoterReport(source))
		scenario.runUntilMergePhase(firstShard, shard.MergeFinished)
		assert.False(scenario.t, staleReport.CountsFor(scenario.findShard(firstShard).descriptor, source.GetID()))
	})
}

func TestShardsWithDifferentHoldsDoNotMerge(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		scenario.putEveryKey()
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.createHold("source", scenario.findShard(sourceShard).descriptor.GetKeySpan(), 0, done)
		}))
		assert.Contains(scenario.t, scenario.tryMerge().GetMessage(), "different holds")
	})
}

// The source's timestamps are ahead of every clock.
func TestWriteAfterAMergeIsAboveTheSourcesTimestamp(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		ahead := scenario.moveShardAhead(scenario.separateLeaders(), 9, maxClockOffset*4/5)
		require.Nil(scenario.t, scenario.tryMerge())
		scenario.putKey(9, 1)
		assert.Greater(scenario.t, scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit, uint64(ahead))
	})
}

func TestMergeWaitsForUnpublishedReceipts(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		scenario.putEveryKey()
		scenario.purgeKeys(7, 8) // The nodes cache what a purge needs of the directory.
		scenario.runFor(time.Second)
		restore := scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if channel != transport.ChannelReplica {
				return 0, false
			}
			id, term, _ := replica.InspectAppend(payload)
			return 0, term != 0 && id.IsSystem()
		})
		scenario.purgeKeys(8, 9)
		scenario.offerMerge()
		scenario.runUntilMergePhase(firstShard, shard.MergeCancelled)
		restore()
		scenario.runFor(5 * time.Second)
		require.Len(scenario.t, scenario.listDataShards(), 2)
		require.Nil(scenario.t, scenario.tryMerge())
	})
}

// A replica of the target misses a merge and a later split, whose child reaches its node by a snapshot.
func TestLaggingTargetReplaysAMergeBesideALaterChild(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		scenario.putEveryKey()
		late := scenario.listVoters()[4]
		scenario.offerMerge()
		scenario.runUntilMergePhase(sourceShard, shard.MergeFrozen)
		restore := scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if channel != transport.ChannelReplica || to != late.id {
				return 0, false
			}
			id, term, _ := replica.InspectAppend(payload)
			return 0, term != 0 && id == firstShard
		})
		scenario.runUntilMergePhase(firstShard, shard.MergeFinished)
		scenario.splitAt(7)
		scenario.putEveryKey()
		scenario.requireCondition(func() bool { return late.node.Store.FindReplicaByKey(makeKey(9), false) != nil })
		child := late.node.Store.FindReplicaByKey(makeKey(9), false)
		require.Zero(scenario.t, late.findReplica(firstShard).GetState().Descriptor.MergeGeneration)
		restore()
		scenario.requireCondition(func() bool { return scenario.findProblem() == nil })
		assert.Same(scenario.t, child, late.node.Store.FindReplicaByKey(makeKey(9), false))
	})
}

func TestOldDisksDoNotReviveAMergedSource(t *testing.T) {
	runMergeScenario(t, func(scenario *scenario) {
		scenario.putEveryKey()
		first, second := scenario.machines[0].copyDisk(), scenario.machines[1].copyDisk()
		require.Nil(scenario.t, scenario.tryMerge())
		scenario.purgeKeys(9, 10)
		scenario.rebootOnBackup(scenario.machines[0], first)
		scenario.rebootOnBackup(scenario.machines[1], second)
		scenario.runFor(time.Second)
		scenario.requireCondition(func() bool { return scenario.findProblem() == nil })
		assert.Len(scenario.t, scenario.listDataShards(), 1)
		assert.False(scenario.t, scenario.hasRow(scenario.machines[0], 9))
	})
}

func configureAutomaticMerges(parameters *parameters) {
	shortenHistory(parameters)
	parameters.mergesAutomatically = true
}

func TestPreSplitOutlastsAPurgeBeforeItsData(t *testing.T) {
	runScenario(t, func(parameters *parameters) {
		configureAutomaticMerges(parameters)
		parameters.shardCount, parameters.historyDuration = 2, 5*time.Second
	}, func(scenario *scenario) {
		scenario.splitAt(7)
		scenario.purgeAll()
		scenario.runFor(time.Minute)
		assert.Len(scenario.t, scenario.listDataShards(), 3)
	})
}

// A channel appends and trims. Point deletes leave its boundaries to the merges by size.
func TestShardCountFollowsTheData(t *testing.T) {
	for name, usesPurges := range map[string]bool{"purges": true, "point deletes": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScript(t, 0, func(parameters *parameters) {
				configureAutomaticMerges(parameters)
				parameters.splitBytes, parameters.budgets.SegmentBytes = 256<<10, 64<<10
			}, func(scenario *scenario) { scenario.appendAndTrim(usesPurges) })
		})
	}
}

func (scenario *scenario) appendAndTrim(usesPurges bool) {
	const messageCount, retainedCount = 240, 24
	gateway := scenario.machines[0]
	makeMessageKey := func(index int) []byte { return fmt.Appendf(nil, "message/%04d", index) }
	deleteMessage := func(index int) {
		write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeMessageKey(index), Delete: true}}}
		if usesPurges {
			write = &pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{Start: makeMessageKey(0), End: makeMessageKey(index + 1)})}}
		}
		require.Nil(scenario.t, scenario.tryWrite(write))
	}
	maxShardCount := 0
	for index := range messageCount + retainedCount {
		if index < messageCount {
			value := make([]byte, 32<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(value) // It cannot fail.
			require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeMessageKey(index), Value: value}}}))
		}
		if index >= retainedCount {
			deleteMessage(index - retainedCount)
		}
		scenario.runFor(time.Second)
		maxShardCount = max(maxShardCount, len(scenario.listDataShards()))
	}
	scenario.runFor(time.Minute)
	var splitCount uint64
	for _, observer := range scenario.machines {
		splitCount += observer.node.Directory.GetStats().SplitCount
		assert.Equal(scenario.t, len(scenario.listShards()), observer.node.Directory.CountReplicas()[gateway.id])
	}
	assert.Greater(scenario.t, splitCount, uint64(40))
	assert.Less(scenario.t, maxShardCount, 16)
	assert.Len(scenario.t, scenario.listDataShards(), 1)
}

func TestBoundaryStaysWhileItIsThePrefixOfARow(t *testing.T) {
	runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
		scenario.splitAt(5)
		scenario.putEveryKey()
		receipt := scenario.purgeKeys(3, 8)
		scenario.putKey(5, 1)
		scenario.requireErasure(receipt)
		shards := scenario.listDataShards()
		require.Len(scenario.t, shards, 2)
		assert.Equal(scenario.t, makeKey(5), shards[1].Start)
		assert.Zero(scenario.t, scenario.machines[0].findReplica(shards[1].GetShardID()).GetState().Boundary.PurgeTimestamp)
	})
}

// Rows remain on both sides, so the source first splits at the purge's end.
func TestPurgedBoundaryLeavesEveryFile(t *testing.T) {
	runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
		scenario.putEveryKey()
		key := scenario.splitAtNewRow()
		countKeys := func() (count int) {
			for _, holder := range scenario.machines {
				count += holder.countValue(key[len(key)-len(marker{}):])
			}
			return count
		}
		require.NotZero(scenario.t, countKeys())
		scenario.requireErasure(scenario.purgeKeys(3, 4))
		shards := scenario.listDataShards()
		require.Len(scenario.t, shards, 2)
		assert.Equal(scenario.t, makeKey(4), shards[1].Start)
		assert.Zero(scenario.t, countKeys())
	})
}

// The absent node's log and copy of the directory have the bound.
func TestPurgeWaitsForItsBoundOnANodeThatFailsAfterTheMerge(t *testing.T) {
	runScenario(t, configureAutomaticMerges, func(scenario *scenario) {
		key := scenario.splitAtNewRow()
		receipt := scenario.purgeKeys(3, 4)
		scenario.runFor(scenario.historyDuration / 2)
		scenario.purgeKeys(3, 4) // Its tombstones end and start at the bound.
		require.True(scenario.t, scenario.waitUntil(func() bool { return len(scenario.listDataShards()) == 1 }, scenario.erasureDeadline))
		scenario.machines[len(scenario.machines)-1].kill(scenario.erasureDeadline / 4)
		scenario.requireErasure(receipt)
		for _, holder := range scenario.machines {
			assert.Zero(scenario.t, holder.countValue(key[len(key)-len(marker{}):]), "node %d", holder.id)
		}
	})
}

// The deadline has no time for a second history, which the directory's replaced rows or a later tombstone would take.
func TestPurgedBoundMeetsAShortDeadline(t *testing.T) {
	for _, history := range []time.Duration{6 * time.Second, 30 * time.Second} {
		configure := func(parameters *parameters) {
			configureAutomaticMerges(parameters)
			parameters.historyDuration, parameters.erasureDeadline = history, history+15*time.Second
		}
		t.Run(history.String(), func(t *testing.T) {
			runScenario(t, configure, func(scenario *scenario) {
				scenario.putEveryKey()
				key := scenario.splitAtNewRow()
				receipt := scenario.purgeKeys(3, 4)
				scenario.runFor(history - time.Second)
				scenario.purgeKeys(2, 5) // Its tombstones end and start at the bound.
				isErased := func() bool { return scenario.describeErasure(receipt).State == pb.PurgeState_PURGE_STATE_ERASED }
				require.True(scenario.t, scenario.waitUntil(isErased, 15*time.Second))
				for _, holder := range scenario.machines {
					assert.Zero(scenario.t, holder.countValue(key[len(key)-len(marker{}):]), "node %d", holder.id)
				}
			})
		})
	}
}

// splitAtNewRow returns a key between keys 3 and 4 that is a row and a shard bound.
func (scenario *scenario) splitAtNewRow() []byte {
	key := append(makeKey(3), "/customer-name/"...)
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: key, Value: scenario.drawValue()}}}))
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
		scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(key, done) })
	}))
	return key
}

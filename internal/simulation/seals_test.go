package simulation

import (
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

var offboardingCount = flag.Uint64("offboardings", 12, "the number of trials of TestOffboardedTenantStaysEmpty")

func makeKeySpan(start, end int) *pb.Span {
	return pb.NewSpan(keyspan.Span{Start: makeKey(start), End: makeKey(end)})
}

func (scenario *scenario) requireSealChange(span *pb.Span, isRemoval bool) {
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.changeSeal(span, isRemoval, 5*time.Second, done) }))
}

func (scenario *scenario) makePuts(keyIndexes ...int) *pb.WriteRequest {
	batch := new(pb.WriteRequest)
	for _, index := range keyIndexes {
		batch.Mutations = append(batch.Mutations, scenario.makePut(index).Mutations...)
	}
	return batch
}

func (scenario *scenario) requireSealed(keyIndexes ...int) {
	require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_SEALED, scenario.tryWrite(scenario.makePuts(keyIndexes...)).GetCode(), keyIndexes)
}

func (scenario *scenario) scanSpan(span *pb.Span) []checker.Row {
	request := &pb.Request{Scan: &pb.ScanRequest{Span: span}}
	require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.client.runRead(request, done) }))
	return scenario.history.reads[len(scenario.history.reads)-1].Rows
}

func TestSealFailsWholeBatchesButNeitherDeletesNorRetries(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for _, keys := range [][2]int{{1, 8}, {9, 2}} { // The sealed key is first on the home shard, and then on a participant.
			t, sealed, other := scenario.t, keys[0], keys[1]
			committed, refused := scenario.makePuts(sealed, other), scenario.makePuts(sealed, other)
			require.Nil(t, scenario.tryWrite(committed))
			scenario.requireSealChange(makeKeySpan(sealed, sealed+1), false)
			require.Nil(t, scenario.serveWrite(gateway, committed).Error)
			require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, scenario.tryWrite(refused).GetCode())

			scenario.client = scenario.newClient(true, 3*time.Second)
			scenario.requireSealed(sealed)
			require.Nil(t, scenario.tryWrite(&pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(sealed), Delete: true}}}))
			deletion := scenario.makePut(other ^ 1)
			deletion.Mutations = append(deletion.Mutations, &pb.Mutation{Key: makeKey(sealed), Delete: true})
			require.Nil(t, scenario.tryWrite(deletion))
			scenario.purgeKeys(sealed, sealed+1)

			scenario.requireSealChange(makeKeySpan(0, 10), true)
			require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, scenario.serveWrite(gateway, refused).Error.GetCode())
			require.Nil(t, scenario.tryScan())
			scenario.putKey(sealed, 1)
		}
	})
}

func TestSealWaitsForPreparedWrites(t *testing.T) {
	for _, purges := range []bool{false, true} {
		t.Run(fmt.Sprint("purges=", purges), func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, _ *machine) {
				t, span, home, isPrepared := scenario.t, makeKeySpan(8, 9), scenario.machines[1], false
				scenario.client = scenario.newClient(true, 20*time.Second)
				// The home shard logs the decision 200 ms late, which is too soon for another leader.
				scenario.machines[2].node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
					if !isPrepared && len(state.Prepared) > 0 {
						isPrepared = true
						home.process.Pause()
						scenario.world.Schedule(200*time.Millisecond, home.process.Resume)
					}
				}})
				scenario.client.runWrite(scenario.makePuts(1, 8), cutoffFromClient, func(*pb.Error) {})
				require.True(t, scenario.runUntil(func() bool { return isPrepared }, time.Second))
				if purges {
					require.Nil(t, scenario.tryWrite(newSealedPurge("", span)))
				} else {
					scenario.requireSealChange(span, false)
				}
				scenario.runFor(5 * time.Second)
				require.Equal(t, checker.OutcomeAcknowledged, scenario.history.writes[0].Outcome)
				require.Equal(t, purges, len(scenario.scanSpan(span)) == 0)
			})
		})
	}
}

// pauseAtRequest runs start on gateway, and pauses that node at its first request for which isLast holds. The request is lost.
func (scenario *scenario) pauseAtRequest(gateway *machine, isLast func(*coordinatorpb.ShardRequest) bool, start func(*node.Node)) {
	isSent := false
	scenario.dropShardRequests(func(request *coordinatorpb.ShardRequest) bool {
		isSent = isSent || isLast(request)
		return isLast(request)
	})
	gateway.process.Post(func() { start(gateway.node) })
	require.True(scenario.t, scenario.runUntil(func() bool { return isSent }, time.Second))
	gateway.process.Pause()
	scenario.runFor(100 * time.Millisecond)
	scenario.world.SetFilter(nil)
}

func changesSeals(request *coordinatorpb.ShardRequest) bool {
	return request.Request.GetWrite().GetSealChange() != nil
}

func sendsPurge(request *coordinatorpb.ShardRequest) bool {
	return request.Request.GetWrite().GetPurge().GetSeal()
}

func (scenario *scenario) makeSealedPurge(name string, keyIndexes ...int) *pb.WriteRequest {
	write := scenario.makePurge(name, keyIndexes...)
	write.Purge.Seal = true
	return write
}

func TestRerunOfASealedPurgeIgnoresEarlierCutoffs(t *testing.T) {
	for name, isLast := range map[string]func(*coordinatorpb.ShardRequest) bool{
		"before the purge": sendsPurge,
		"half prepared":    func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, other := scenario.t, scenario.machines[3]
				scenario.pauseAtRequest(gateway, isLast, func(gateway *node.Node) {
					scenario.serveWithSteps(gateway, scenario.makeSealedPurge("job", 1, 8), func(*pb.Response) {})
				})
				gateway.kill(time.Millisecond)
				scenario.dropShardRequests(isLast)
				scenario.requireSealChange(makeKeySpan(8, 9), true)
				scenario.world.SetFilter(nil)
				scenario.runFor(5 * time.Second)
				scenario.servePut(other, 8)
				require.ErrorContains(t, scenario.serveWrite(other, scenario.makePurge("job", 1, 8)).Error, "choose another name")
				preview, failure := scenario.previewPurge(other, scenario.makeSealedPurge("job", 1, 8))
				require.True(t, failure == nil && preview.IsInterrupted)

				require.Nil(t, scenario.serveWrite(other, scenario.makeSealedPurge("job", 1, 8)).Error)
				require.False(t, scenario.hasRow(other, 8))
				require.Equal(t, pb.ErrorCode_ERROR_CODE_SEALED, scenario.serveWrite(other, scenario.makePut(8)).Error.GetCode())
				require.True(t, scenario.serveWrite(other, scenario.makeSealedPurge("job", 1, 8)).Write.GetAlreadyRun())
			})
		})
	}
}

func TestRemovalDuringASealedPurgeAbortsIt(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		var result *pb.Response
		scenario.pauseAtRequest(gateway, sendsPurge, func(gateway *node.Node) {
			scenario.serveWithSteps(gateway, scenario.makeSealedPurge("", 1), func(response *pb.Response) { result = response })
		})
		require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
			scenario.changeSeal(makeKeySpan(1, 2), true, time.Second, done)
		}))
		scenario.servePut(scenario.machines[3], 1)
		gateway.process.Resume()
		require.True(scenario.t, scenario.runUntil(func() bool { return result != nil }, time.Minute))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_STALE_FENCE, result.Error.GetCode())
		require.True(scenario.t, scenario.hasRow(gateway, 1))
		scenario.servePut(gateway, 1)
	})
}

func TestPausedAttemptDoesNotReverseALaterChange(t *testing.T) {
	for _, operation := range []string{"create", "remove", "purge", "named purge"} {
		t.Run(operation, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				span, other, isRemoval := makeKeySpan(1, 9), scenario.machines[3], operation == "remove"
				request, write := scenario.newSealRequest(span), scenario.makeSealedPurge("", 1, 8)
				if operation == "named purge" {
					write.Purge.Name = "job"
				}
				sendAttempt := func(target *node.Node, done func(*pb.Error)) {
					if isRemoval || operation == "create" {
						changeSealWithFence(target, "", request, isRemoval, func(_ *pb.SealResponse, failure *pb.Error) { done(failure) })
					} else {
						scenario.serveWithSteps(target, write, func(response *pb.Response) { done(response.Error) })
					}
				}
				isAnswered := false
				isFirstChange := func(request *coordinatorpb.ShardRequest) bool { return changesSeals(request) || sendsPurge(request) }
				scenario.pauseAtRequest(gateway, isFirstChange, func(paused *node.Node) {
					sendAttempt(paused, func(failure *pb.Error) { isAnswered = failure == nil })
				})
				require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
					other.process.Post(func() { sendAttempt(other.node, done) })
				}))
				require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
					scenario.changeSeal(span, !isRemoval, time.Second, done)
				}))
				gateway.process.Resume()
				require.True(scenario.t, scenario.runUntil(func() bool { return isAnswered }, time.Minute))
				for _, index := range []int{1, 8} {
					code := scenario.serveWrite(other, scenario.makePut(index)).Error.GetCode()
					require.Equal(scenario.t, isRemoval, code == pb.ErrorCode_ERROR_CODE_SEALED)
				}
			})
		})
	}
}

func TestSealsFollowSplitsSnapshotsAndPowerLoss(t *testing.T) {
	runScenario(t, addSixthMachine, func(scenario *scenario) {
		t, gateway, added := scenario.t, scenario.machines[0], scenario.machines[founderCount]
		scenario.requireSealChange(makeKeySpan(1, 8), false)
		scenario.requireSealChange(makeKeySpan(2, 3), true)
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(5), done) })
		}))
		scenario.runFor(2 * time.Second)
		scenario.requireSealChange(makeKeySpan(6, 7), true)
		require.Nil(t, scenario.tryWrite(scenario.makePuts(0, 6)), "the home shard must not keep the seal of key 6")
		generation := scenario.findShard(firstShard).descriptor.Generation
		scenario.startMove()
		isMoved := func() bool { return scenario.findShard(firstShard).descriptor.Generation == generation+3 }
		require.True(t, scenario.waitUntil(isMoved, time.Minute))
		for range 2 {
			scenario.requireProgress(scenario.findProblem)
			scenario.transferLeader(firstShard, added)
			for _, index := range []int{1, 3, 4, 5, 7} {
				scenario.requireSealed(index)
			}
			require.Nil(t, scenario.tryWrite(scenario.makePuts(0, 2, 6, 8)))
			scenario.powerOffAll()
			scenario.runFor(2 * time.Second)
		}
	})
}

// Each trial offboards a tenant on three shards while 200 clients write and edit in it.
func TestOffboardedTenantStaysEmpty(t *testing.T) {
	t.Parallel()
	for seed := range *offboardingCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			scenario := startScenario(t, seed, func(parameters *parameters) {
				parameters.shardCount, parameters.keyCount, parameters.clockSkew = 3, 90, time.Duration(seed%3)*100*time.Millisecond
			})
			scenario.runOffboarding()
			require.NoError(t, scenario.finish().Err)
		})
	}
}

func (scenario *scenario) runOffboarding() {
	t, random, tenant := scenario.t, scenario.random, makeKeySpan(5, 85)
	// A node stops while it leads the home shard of unfinished cross-shard writes.
	var stopped *machine
	minCommitCount, writerCount := 1+random.IntN(200), 200
	for _, observed := range scenario.machines {
		observed.node.Store.Subscribe(store.Observer{OnLeaderState: func(_ identity.ShardID, state *shard.State) {
			if stopped == nil && len(state.Pending) > 0 && len(scenario.history.acknowledged) >= minCommitCount {
				stopped = observed
				observed.process.Pause()
			}
		}})
	}
	for index := range writerCount {
		scenario.writeUntilSealed(scenario.newClient(index%2 == 0, 8*time.Second), nil, func() { writerCount-- })
	}
	require.True(t, scenario.runUntil(func() bool { return stopped != nil }, time.Minute))
	if duration := drawDuration(random, 10*time.Millisecond, 3*time.Second); random.IntN(4) == 0 {
		stopped.kill(duration)
	} else {
		scenario.world.Schedule(duration, stopped.process.Resume)
	}
	if random.IntN(2) == 0 {
		scenario.runOnAnyNode(func(gateway *node.Node) { gateway.Directory.SplitShard(scenario.drawKey(), func(*pb.Error) {}) })
	}
	scenario.client = scenario.newClient(random.IntN(2) == 0, 20*time.Second)
	scenario.client.attemptTimeout = drawDuration(random, 100*time.Millisecond, time.Second)
	scenario.clients = []*client{scenario.client} // It also sends the reruns of a named purge.
	require.Nil(t, scenario.tryWrite(newSealedPurge(drawElement(random, "", "offboarding"), tenant)))
	require.Empty(t, scenario.scanSpan(tenant))
	require.True(t, scenario.runUntil(func() bool { return writerCount == 0 }, time.Minute))
	scenario.runFor(4 * time.Second)
	require.Empty(t, scenario.scanSpan(tenant))
}

// writeUntilSealed alternates between batches of two keys and edits of their first key.
func (scenario *scenario) writeUntilSealed(writer *client, precondition *pb.Precondition, done func()) {
	scenario.world.Schedule(drawInterval(scenario.random, 100*time.Millisecond), func() {
		write, recordIndex := scenario.makePuts(scenario.random.Perm(scenario.keyCount)[:2]...), len(scenario.history.writes)
		if precondition != nil {
			write.Mutations, write.Precondition = []*pb.Mutation{{Key: precondition.Key, Value: scenario.drawValue()}}, precondition
		}
		writer.runWrite(write, cutoffFromClient, func(failure *pb.Error) {
			switch {
			case failure.GetCode() == pb.ErrorCode_ERROR_CODE_SEALED:
				done()
			case failure == nil && precondition == nil:
				commit := scenario.history.writes[recordIndex].Commit
				scenario.writeUntilSealed(writer, &pb.Precondition{Key: write.Mutations[0].Key, IfTimestamp: commit}, done)
			default:
				scenario.writeUntilSealed(writer, nil, done)
			}
		})
	})
}

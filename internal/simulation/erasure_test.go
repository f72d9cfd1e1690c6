package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/receipt"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/transport"
)

// The scenarios below rely on checkErasure, which searches every file four times a second.

func shortenHistory(parameters *parameters) {
	parameters.historyDuration, parameters.erasureDeadline, parameters.budgets.SegmentBytes = time.Second, 20*time.Second, 1
}

func (scenario *scenario) purgeAll() (commit hlc.Timestamp) {
	require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{pb.NewSpan(keyspan.Span{})}}))
	return hlc.Timestamp(scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit)
}

func (scenario *scenario) waitUntilErased(commit hlc.Timestamp) {
	isErased := scenario.waitUntil(func() bool { return scenario.observed.erasedThrough >= commit }, scenario.erasureDeadline)
	require.NoError(scenario.t, scenario.failure)
	require.True(scenario.t, isErased)
}

func (machine *machine) countValue(value []byte) (count int) {
	for _, name := range machine.disk.ListFiles() {
		count += bytes.Count(machine.disk.ReadFile(name), value[:len(marker{})])
	}
	return count
}

// repeatWrite sends write to target once more, with its ID, and does not wait.
func (scenario *scenario) repeatWrite(target *machine, write *pb.WriteRequest, done func(*pb.Response)) {
	scenario.client.sendAttempt(target, &pb.Request{Direct: true, Write: write}, done)
}

func TestRetryAfterTheErasureReportIsNotLogged(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		// The first has a stored result. The second has expired, because its client has sent a later write.
		known, expired := scenario.makePut(1), scenario.makePut(2)
		require.Nil(scenario.t, scenario.tryWrite(known))
		scenario.client = scenario.newClient(true, time.Second)
		require.Nil(scenario.t, scenario.tryWrite(expired))
		scenario.waitUntilErased(scenario.purgeAll())
		var knownResponse, expiredResponse *pb.Response
		scenario.repeatWrite(scenario.listVoters()[0], known, func(response *pb.Response) { knownResponse = response })
		scenario.repeatWrite(scenario.listVoters()[0], expired, func(response *pb.Response) { expiredResponse = response })
		scenario.runFor(time.Second)
		require.Equal(scenario.t, scenario.history.acknowledged[0].Commit, knownResponse.GetWrite().GetCommitTimestamp())
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, expiredResponse.GetError().GetCode())
	})
}

func TestRetryOfAnUnappliedWriteIsNotLogged(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		voters, write := scenario.listVoters(), scenario.makePut(1)
		scenario.putKey(2, 1)
		scenario.runFor(10 * time.Second) // A new shard's first write causes a checkpoint, which would copy the value.
		// A precondition makes the apply a task, which is stalled.
		write.Precondition = &pb.Precondition{Key: makeKey(1), IfAbsent: true}
		for _, voter := range voters {
			voter.process.SetStalled(env.TaskApply, true)
		}
		scenario.client.runWrite(write, cutoffFromClient, func(*pb.Error) {})
		scenario.runFor(100 * time.Millisecond)
		scenario.repeatWrite(voters[0], write, func(*pb.Response) {})
		scenario.runFor(100 * time.Millisecond)

		voters[0].kill(forever)
		scenario.runFor(300 * time.Millisecond)
		var response *pb.Response
		for _, voter := range voters[1:] {
			scenario.repeatWrite(voter, write, func(received *pb.Response) {
				if received.Error == nil {
					response = received
				}
			})
		}
		scenario.runFor(100 * time.Millisecond)
		for _, voter := range voters[1:] {
			voter.process.SetStalled(env.TaskApply, false)
		}
		scenario.runFor(100 * time.Millisecond)
		require.NotNil(scenario.t, response)
		for _, voter := range voters {
			require.Equal(scenario.t, 1, voter.countValue(write.Mutations[0].Value), "copies on node %d", voter.id)
		}
	})
}

// The deposed leader has not seen the write, and logs its retry with a timestamp long after the purge.
func TestRetryOnADeposedLeaderDelaysTheErasureReport(t *testing.T) {
	runScenario(t, func(parameters *parameters) { shortenHistory(parameters); parameters.budgets.SegmentBytes = 1 << 20 }, func(scenario *scenario) {
		deposed, write := scenario.listVoters()[0], scenario.makePut(1)
		scenario.isolateMachines(deposed)
		deposed.process.Pause()
		require.Nil(scenario.t, scenario.tryWrite(write))
		commit := scenario.purgeAll()
		scenario.runFor(scenario.erasureDeadline)
		deposed.process.Resume()
		scenario.runFor(200 * time.Millisecond) // It starts a new log segment.
		scenario.repeatWrite(deposed, write, func(*pb.Response) {})
		scenario.runFor(100 * time.Millisecond)
		require.Positive(scenario.t, deposed.countValue(write.Mutations[0].Value))
		scenario.world.Heal()
		scenario.waitUntilErased(commit)
	})
}

func TestDelayedPrepareDoesNotOutliveTheErasureReport(t *testing.T) {
	runScenario(t, func(parameters *parameters) { shortenHistory(parameters); parameters.shardCount = 2 }, func(scenario *scenario) {
		var prepare []byte
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			if decodeShardRequest(channel, payload).GetCommand().GetPrepare() != nil {
				prepare = payload
			}
			return true
		})
		for prepare == nil { // A message to the own node bypasses the network.
			leader := scenario.listVoters()[0]
			leader.process.Post(func() { _ = leader.node.Store.TransferLeader(firstShard, 0) })
			scenario.runFor(100 * time.Millisecond)
			require.Nil(scenario.t, scenario.tryWrite(&pb.WriteRequest{Mutations: slices.Concat(scenario.makePut(1).Mutations, scenario.makePut(9).Mutations)}))
		}
		commit, command := scenario.purgeAll(), decodeShardRequest(transport.ChannelRPC, prepare).Command
		// It arrives again and again: before the participant's GC threshold passes it, and after.
		for range 2 * scenario.erasureDeadline / time.Second {
			scenario.proposeOnAll(makeKey(9), command)
			scenario.runFor(time.Second)
		}
		require.GreaterOrEqual(scenario.t, scenario.observed.erasedThrough, commit)
	})
}

// The schedule alone would leave the restored rows for up to the erasure deadline.
func TestRestoredDiskIsReportedAndErasedAtOnce(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restored, write := scenario.listVoters()[1], scenario.makePut(1)
		require.Nil(scenario.t, scenario.tryWrite(write))
		commit := scenario.purgeAll()
		scenario.runFor(100 * time.Millisecond)
		backup := restored.disk.Clone()
		scenario.waitUntilErased(commit)
		describePurge := func() *pb.Purge {
			described, observer := &pb.Purge{CommitTimestamp: uint64(commit)}, scenario.listVoters()[0]
			_ = scenario.waitForCall(func(done func(*pb.Error)) {
				observer.process.Post(func() {
					observer.node.Purges.Receipts.GetProgress(func(progress *receipt.Progress, failure *pb.Error) {
						if failure == nil {
							progress.DescribeErasure(described)
						}
						done(failure)
					})
				})
			})
			return described
		}
		scenario.runFor(time.Second)
		require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_ERASED, describePurge().State)

		scenario.erasureDeadline = time.Hour // Of the restarted node only.
		restored.kill(time.Millisecond)
		restored.disk, restored.isRolledBack = backup, true
		scenario.runUntil(func() bool { return restored.node != nil }, time.Second)
		restored.process.SetStalled(env.TaskFlush, true)
		scenario.runFor(3 * time.Second)
		require.Positive(scenario.t, restored.countValue(write.Mutations[0].Value))
		described := describePurge()
		require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_COMMITTED, described.State)
		require.Equal(scenario.t, pb.ErasureDelayReason_ERASURE_DELAY_REASON_RESTORED_DISK, described.Delays[0].Reason)
		require.Equal(scenario.t, []uint32{uint32(restored.id)}, described.Delays[0].NodeIds)

		restored.process.SetStalled(env.TaskFlush, false)
		scenario.runFor(15 * time.Second)
		require.Zero(scenario.t, restored.countValue(write.Mutations[0].Value))
		require.Equal(scenario.t, pb.PurgeState_PURGE_STATE_ERASED, describePurge().State)
	})
}

// proposeOnAll offers command to every replica of key's shard. Only a leader accepts it.
func (cluster *cluster) proposeOnAll(key []byte, command *shardpb.Command) {
	for _, machine := range cluster.listRunning() {
		store := machine.node.Store
		machine.process.Post(func() {
			id, _ := store.FindShard(key)
			store.Propose(id, command, func(shard.Result) {})
		})
	}
}

package simulation

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/checker"
	"github.com/wilvane/tidemark/internal/directory"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) runOnGate(gateway *machine, operation func(*access.Gate, func(*pb.Error))) *pb.Error {
	return scenario.waitForCall(func(done func(*pb.Error)) { gateway.process.Post(func() { operation(gateway.node.Access, done) }) })
}

func (scenario *scenario) newUserClient() *client {
	created := scenario.newClient(true, time.Minute)
	created.user = &user{name: "tenant", values: map[checker.ValueHash]bool{}}
	scenario.users = append(scenario.users, created.user)
	require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], created.user.grantRole))
	require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], (*access.Gate).WaitForRoles))
	return created
}

// requireNoCommitAfterRevocation sends write once, runs interrupt, and revokes the user while the write is undecided.
func (scenario *scenario) requireNoCommitAfterRevocation(target *machine, write *pb.WriteRequest, interrupt func()) {
	tenant := scenario.newUserClient()
	record := &checker.Write{StartTime: scenario.getTime(), EndTime: scenario.getTime()}
	for _, mutation := range write.Mutations {
		record.Mutations = append(record.Mutations, checker.Mutation{Key: string(mutation.Key), Value: checker.HashValue(mutation.Value)})
	}
	scenario.history.writes = append(scenario.history.writes, record)
	tenant.sendAttempt(target, &pb.Request{Write: write}, func(*pb.Response) {})
	scenario.runFor(20 * time.Millisecond)
	interrupt()
	require.Nil(scenario.t, scenario.runOnGate(scenario.listRunning()[0], tenant.user.revokeRole))
	scenario.recordRevocation(tenant.user)
	scenario.runFor(40 * time.Second)
	require.NotZero(scenario.t, tenant.user.lastTimestamp)
	require.Nil(scenario.t, scenario.tryScan())
}

func TestRevocationRefusesDelayedForwardedWrite(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		defer scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if decodeShardRequest(channel, payload).GetPrincipal() != "" {
				return 30 * time.Second, false
			}
			return 0, false
		})()
		scenario.requireNoCommitAfterRevocation(scenario.listVoters()[1], scenario.makePut(1), func() { scenario.runFor(15 * time.Second) })
	})
}

func TestRevocationRefusesDelayedSealChange(t *testing.T) {
	for _, operation := range []string{"create", "remove", "purge"} {
		t.Run(operation, func(t *testing.T) {
			runScenario(t, nil, func(scenario *scenario) {
				tenant, gateway, span := scenario.newUserClient().user, scenario.listVoters()[1], makeKeySpan(1, 2)
				isRemoval, delayedCount := operation == "remove", 0
				changeSeal := func(isRemoval bool, done func(*pb.Error)) {
					gateway.process.Post(func() {
						changeSealWithFence(gateway.node, tenant.name, scenario.newSealRequest(span), isRemoval,
							func(_ *pb.SealResponse, failure *pb.Error) { done(failure) })
					})
				}
				scenario.requireSealChange(span, !isRemoval)
				require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) { changeSeal(!isRemoval, done) }))
				defer scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
					if request := decodeShardRequest(channel, payload); request == nil || !changesSeals(request) && !sendsPurge(request) {
						return 0, false
					}
					delayedCount++
					return 30 * time.Second, false
				})()
				if operation == "purge" {
					write := newSealedPurge("", span)
					write.Purge.Principal = tenant.name
					gateway.process.Post(func() { scenario.serveWithSteps(gateway.node, write, func(*pb.Response) {}) })
				} else {
					changeSeal(isRemoval, func(*pb.Error) {})
				}
				scenario.runFor(15 * time.Second)
				require.Nil(scenario.t, scenario.runOnGate(scenario.listRunning()[0], tenant.revokeRole))
				scenario.runFor(40 * time.Second)
				require.NotZero(scenario.t, delayedCount)
				require.Equal(scenario.t, isRemoval, scenario.tryWrite(scenario.makePut(1)).GetCode() == pb.ErrorCode_ERROR_CODE_SEALED)
			})
		})
	}
}

func TestRevocationRefusesDelayedHoldRelease(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tenant, gateway, delayedCount := scenario.newUserClient().user, scenario.machines[0], 0
		if gateway.node.Directory.IsLeader() {
			gateway = scenario.machines[1]
		}
		require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Purges.Holds.CreateHold(&pb.CreateHoldRequest{Name: "case", Span: pb.NewSpan(keyspan.Span{Start: makeKey(1)})},
				hold.Owner{}, func(_ *pb.Hold, failure *pb.Error) { done(failure) })
		}))
		fence := scenario.issueFence(gateway) // A server adds the sequence to every change.
		fence.RolesSequence = gateway.node.Access.GetRolesSequence(tenant.name)
		removeInterceptor := scenario.world.AddInterceptor(
			func(from, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
				if from != gateway.id || channel == transport.ChannelReplica || !bytes.Contains(payload, []byte("gc_policy")) {
					return 0, false
				}
				delayedCount++
				return 30 * time.Second, false
			})
		authorize := func(hold *pb.Hold) *pb.Error {
			policy, _ := gateway.node.Access.GetPolicy(tenant.name)
			return policy.AuthorizeHold(tenant.name, hold.Span.GetKeySpan())
		}
		gateway.process.Post(func() {
			gateway.node.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: "case", Fence: fence}, "tenant", authorize, func(*pb.Hold, *pb.Error) {})
		})
		scenario.runFor(25 * time.Second)
		removeInterceptor()
		require.Nil(scenario.t, scenario.runOnGate(scenario.machines[2], tenant.revokeRole))
		scenario.runFor(40 * time.Second)
		require.NotZero(scenario.t, delayedCount)
		require.Len(scenario.t, gateway.node.Purges.Holds.ListHolds(), 1)
		require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: "case"}, "", func(*pb.Hold) *pb.Error { return nil },
				func(_ *pb.Hold, failure *pb.Error) { done(failure) })
		}))
	})
}

func TestRevocationWaitsForProposedWrite(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		const valueBytes = 3000
		defer scenario.world.AddInterceptor(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			if channel == transport.ChannelReplica && len(payload) > valueBytes {
				return 400 * time.Millisecond, false
			}
			return 0, false
		})()
		write := &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(1), Value: scenario.drawPadding(valueBytes)}}}
		scenario.requireNoCommitAfterRevocation(scenario.listVoters()[0], write, func() {})
	})
}

func TestRevocationWaitsForCrossShardWriteOfAnEarlierLeader(t *testing.T) {
	runScenario(t, func(parameters *parameters) { parameters.shardCount = 2 }, func(scenario *scenario) {
		releaseTime := forever
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			// The new leader gets no retry, so it has no unanswered request of the user.
			request := decodeShardRequest(channel, payload)
			return scenario.getTime() >= releaseTime || request.GetCommand() == nil && request.GetPrincipal() == ""
		})
		scenario.transferLeader(firstShard, scenario.machines[0])
		scenario.transferLeader(firstShard+1, scenario.machines[4])
		write := scenario.makePut(1)
		write.Mutations, write.HomePosition = append(write.Mutations, scenario.makePut(9).Mutations...), 1
		scenario.requireNoCommitAfterRevocation(scenario.machines[0], write, func() {
			scenario.transferLeader(firstShard, scenario.machines[1])
			scenario.machines[0].kill(time.Millisecond)
			releaseTime = scenario.getTime() + 900*time.Millisecond
		})
	})
}

func TestRestartedNodeDoesNotTrustItsStoredRoles(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tenant, restarted := scenario.newUserClient(), scenario.machines[4]
		scenario.runFor(time.Second)
		restarted.kill(forever)
		require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], tenant.user.revokeRole))
		restarted.scheduleStart(0)
		scenario.runUntil(func() bool { return restarted.node != nil }, time.Second)
		request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(makeKey(1)))}}}
		request.Principal = tenant.user.name
		require.NotNil(scenario.t, scenario.runOnGate(restarted, func(gate *access.Gate, done func(*pb.Error)) {
			gate.ServeClient(request, func(response *pb.Response) { done(response.Error) },
				func(_ *pb.Request, respond func(*pb.Response)) { respond(&pb.Response{}) })
		}))
	})
}

// Each call was authorized before the revocation, and its gateway continues it afterwards.
func TestRevocationRefusesDelayedAdministration(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		t, gateway := scenario.t, scenario.machines[0]
		changeRole := func(action pb.ChangeRoleRequest_Action) {
			require.Nil(t, scenario.runOnGate(gateway, func(gate *access.Gate, done func(*pb.Error)) {
				change := &pb.ChangeRoleRequest{Action: action, Role: &pb.Role{Name: "admin", Users: []string{"operator"}}}
				gate.StoreChange("", change, func(_ *pb.RoleList, failure *pb.Error) { done(failure) })
			}))
			require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
		}
		changeRole(pb.ChangeRoleRequest_ACTION_ADD)
		agent, fence := gateway.node.Directory, scenario.issueFence(gateway)
		fence.RolesSequence = gateway.node.Access.GetRolesSequence("operator")
		rolesCheck := directory.NewRolesCheck(fence.RolesSequence)
		runOperation := func(start func(done func(*pb.Error))) *pb.Error {
			return scenario.waitForCall(func(done func(*pb.Error)) { gateway.process.Post(func() { start(done) }) })
		}
		require.Nil(t, runOperation(func(done func(*pb.Error)) { agent.SplitShardForUser(makeKey(8), rolesCheck, done) }))

		changeRole(pb.ChangeRoleRequest_ACTION_REMOVE)
		for index, start := range []func(done func(*pb.Error)){
			func(done func(*pb.Error)) { agent.SplitShardForUser(makeKey(3), rolesCheck, done) },
			func(done func(*pb.Error)) {
				agent.PreSplit([][]byte{makeKey(5)}, rolesCheck, func(_ *pb.PreSplitResponse, failure *pb.Error) { done(failure) })
			},
			func(done func(*pb.Error)) { agent.FinalizeVersion(1, rolesCheck, done) },
			func(done func(*pb.Error)) { agent.FinishRecovery(rolesCheck, done) },
			func(done func(*pb.Error)) { agent.DrainNode(&pb.DrainNodeRequest{NodeId: 2, Fence: fence}, done) },
			func(done func(*pb.Error)) {
				agent.TransferLeader(&pb.TransferLeaderRequest{ShardId: uint64(firstShard), NodeId: 2, Fence: fence}, done)
			},
		} {
			require.Equal(t, codeDenied, runOperation(start).GetCode(), "operation %d", index)
		}
		scenario.runFor(5 * time.Second)
		require.Len(t, gateway.node.Routes.List(keyspan.Span{}), 2)
	})
}

package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/coordinator/coordinatorpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/node"
	"github.com/wilvane/tidemark/internal/purge/hold"
	"github.com/wilvane/tidemark/internal/transport"
)

// issueFence returns the fence of a change of sealSpans or, without any, of the directory.
func (scenario *scenario) issueFence(gateway *machine, sealSpans ...*pb.Span) (fence *pb.Fence) {
	require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		finish := func(issued *pb.Fence, failure *pb.Error) {
			fence = issued
			done(failure)
		}
		if len(sealSpans) > 0 {
			gateway.node.Purges.Seals.IssueSealFence(sealSpans, finish)
		} else {
			gateway.node.Directory.IssueFence(finish)
		}
	}))
	return fence
}

func (scenario *scenario) tryCreateHold(gateway *machine, name string, fence *pb.Fence) *pb.Error {
	return scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		request := &pb.CreateHoldRequest{Name: name, Span: makeKeySpan(1, 2), Fence: fence}
		gateway.node.Purges.Holds.CreateHold(request, hold.Owner{Principal: "owner"}, func(_ *pb.Hold, failure *pb.Error) { done(failure) })
	})
}

func TestAbandonedSealedPurgeKeepsLaterRows(t *testing.T) {
	for step, isLast := range map[string]func(*coordinatorpb.ShardRequest) bool{
		"before the start":  nil,
		"before the seal":   func(request *coordinatorpb.ShardRequest) bool { return request.Command.GetPrepare() != nil },
		"before the cutoff": func(request *coordinatorpb.ShardRequest) bool { return request.CheckPreparedPuts != nil },
		"before the purge":  sendsPurge,
	} {
		for _, variant := range []string{"unnamed", "named", "unfenced", "unfenced with a clock that is ahead"} {
			if isLast != nil && strings.HasPrefix(variant, "unfenced") {
				continue // It is refused before that step.
			}
			t.Run(step+"/"+variant, func(t *testing.T) {
				runNamedScenario(t, func(scenario *scenario, gateway *machine) {
					other, write := scenario.machines[3], scenario.makeSealedPurge("", 1, 8)
					if variant == "named" {
						write.Purge.Name, write.Purge.RunId = "job", 1
					}
					isClockAhead := strings.HasSuffix(variant, "ahead")
					if isClockAhead {
						write.Id.Timestamp += uint64(time.Minute)
					}
					if !strings.HasPrefix(variant, "unfenced") {
						write.Purge.Fence = scenario.issueFence(other, write.RangeDeletes...)
					}
					isAnswered := false
					sendPurge := func(gateway *node.Node) {
						gateway.Serve(&pb.Request{Write: write}, func(*pb.Response) { isAnswered = true })
					}
					if isLast != nil {
						scenario.pauseAtRequest(gateway, isLast, sendPurge)
					}
					// Only one of the two shards is unsealed.
					require.Nil(scenario.t, scenario.waitForCall(func(done func(*pb.Error)) {
						scenario.changeSeal(makeKeySpan(8, 9), true, time.Second, done)
					}))
					scenario.servePut(other, 8)
					if isLast != nil {
						gateway.process.Resume()
					} else {
						gateway.process.Post(func() { sendPurge(gateway.node) })
					}
					require.True(scenario.t, scenario.runUntil(func() bool { return isAnswered }, time.Minute))
					require.True(scenario.t, scenario.hasRow(other, 8))
					scenario.servePut(other, 8)
				})
			})
		}
	}
}

func TestChangeOfSealsWithoutAFenceIsRefused(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		for _, isRemoval := range []bool{true, false} {
			request := scenario.newSealRequest(makeKeySpan(1, 9))
			request.Fence = &pb.Fence{}
			scenario.requireSealChange(request.Span, !isRemoval)
			require.ErrorContains(scenario.t, scenario.serveSealChange(gateway, request, isRemoval), "fence.token is 0")
			require.Equal(scenario.t, []bool{isRemoval, isRemoval}, scenario.listSealed(gateway, 1, 8))
		}
	})
}

func TestRevocationRefusesDelayedFencedChange(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tenant, gateway := scenario.newUserClient().user, scenario.machines[0]
		fence := scenario.issueFence(gateway)
		fence.RolesSequence = gateway.node.Access.GetRolesSequence(tenant.name)
		require.Nil(scenario.t, scenario.tryCreateHold(gateway, "early", fence))
		require.Nil(scenario.t, scenario.runOnGate(gateway, tenant.revokeRole))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, scenario.tryCreateHold(gateway, "late", fence).GetCode())
		require.Len(scenario.t, gateway.node.Purges.Holds.ListHolds(), 1)
		scenario.releaseNamedHold(gateway, "early")
	})
}

func (scenario *scenario) releaseNamedHold(gateway *machine, name string) {
	require.Nil(scenario.t, scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		gateway.node.Purges.Holds.ReleaseHold(&pb.ReleaseHoldRequest{Name: name}, "owner", func(*pb.Hold) *pb.Error { return nil },
			func(_ *pb.Hold, failure *pb.Error) { done(failure) })
	}))
}

func TestReleaseOfAnUnknownHoldLeavesThePolicyAlone(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		require.Nil(scenario.t, scenario.tryCreateHold(gateway, "case", nil))
		scenario.runFor(2 * time.Second)
		sequence := gateway.node.Directory.GetSettingSequence("gc_policy")
		scenario.releaseNamedHold(gateway, "absent")
		scenario.runFor(2 * time.Second)
		require.Equal(scenario.t, sequence, gateway.node.Directory.GetSettingSequence("gc_policy"))
		scenario.releaseNamedHold(gateway, "case")
	})
}

func TestDeposedDirectoryLeaderConfirmsNoRead(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, other *machine) {
		deposed := scenario.machines[0]
		require.Nil(scenario.t, scenario.runOnGate(deposed, func(_ *access.Gate, done func(*pb.Error)) { deposed.node.Directory.SyncRecords(done) }))
		require.True(scenario.t, deposed.node.Directory.IsLeader())
		scenario.world.SetFilter(func(from, to identity.NodeID, _ transport.Channel, _ []byte) bool {
			return (from == deposed.id) == (to == deposed.id)
		})
		require.NotNil(scenario.t, scenario.runOnGate(deposed, func(_ *access.Gate, done func(*pb.Error)) { deposed.node.Directory.SyncRecords(done) }))
		require.Nil(scenario.t, scenario.tryCreateHold(other, "case", nil))
		scenario.world.SetFilter(nil)
		require.Nil(scenario.t, scenario.runOnGate(deposed, func(_ *access.Gate, done func(*pb.Error)) { deposed.node.Directory.SyncRecords(done) }))
		require.Len(scenario.t, deposed.node.Purges.Holds.ListHolds(), 1)
		scenario.releaseNamedHold(other, "case")
	})
}

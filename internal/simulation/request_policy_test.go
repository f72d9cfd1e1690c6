package simulation

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/purge"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/store/storepb"
	"github.com/wilvane/tidemark/internal/transport"
)

const codeDenied, codeUnavailable = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, pb.ErrorCode_ERROR_CODE_UNAVAILABLE

// serveForUser bypasses the history, so its scenario must not end with the checker.
func (scenario *scenario) serveForUser(gateway *machine, user string, request *pb.Request) (response *pb.Response) {
	request.Principal = user
	_ = scenario.runOnGate(gateway, func(gate *access.Gate, done func(*pb.Error)) {
		gate.ServeClient(request, func(result *pb.Response) {
			response = result
			done(nil)
		}, gateway.node.Serve)
	})
	return response
}

func (scenario *scenario) addToRole(gateway *machine, role *pb.Role) {
	require.Nil(scenario.t, scenario.runOnGate(gateway, func(gate *access.Gate, done func(*pb.Error)) {
		change := &pb.ChangeRoleRequest{Action: pb.ChangeRoleRequest_ACTION_ADD, Role: role}
		gate.StoreChange("", change, func(_ *pb.RoleList, failure *pb.Error) { done(failure) })
	}))
}

// dropDirectoryCalls keeps the records of target old, while its replicas and its calls to shards work.
func (scenario *scenario) dropDirectoryCalls(target *machine) {
	scenario.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
		const kindRequest, serviceMethodID, relayMethodID = 1, 32, 34
		return from != target.id || channel != transport.ChannelRPC || payload[0] != kindRequest ||
			payload[1] != serviceMethodID && payload[1] != relayMethodID
	})
}

func (scenario *scenario) makeIdentifiedPut(sequence uint64, keyIndex int) *pb.WriteRequest {
	id := &pb.RequestId{ClientId: 99, Sequence: sequence, Timestamp: uint64(scenario.machines[0].node.Loop.GetWallTime().UnixNano())}
	return &pb.WriteRequest{Id: id, Mutations: []*pb.Mutation{{Key: makeKey(keyIndex), Value: []byte("value")}}}
}

// listUserRequests returns one request of each kind. Its writes have sequences from firstSequence on.
func (scenario *scenario) listUserRequests(user string, firstSequence, timestamp uint64) []*pb.Request {
	key, span := makeKey(8), makeKeySpan(8, 9)
	rangeDelete := &pb.WriteRequest{
		Id: scenario.makeIdentifiedPut(firstSequence+2, 8).Id, RangeDeletes: []*pb.Span{span}, Cutoff: timestamp,
		Purge: &pb.PurgeOptions{Principal: user},
	}
	claim := &pb.WriteRequest{
		Id: scenario.makeIdentifiedPut(firstSequence+3, 8).Id, RangeDeletes: []*pb.Span{span}, Cutoff: timestamp,
		Purge: &pb.PurgeOptions{Principal: user, Name: fmt.Sprint("job-", firstSequence), RunId: firstSequence, ClaimsOnly: true},
	}
	return []*pb.Request{
		{Write: claim},
		{Direct: true, Get: &pb.GetRequest{Key: key, ReadTimestamp: timestamp}},
		{Direct: true, Get: &pb.GetRequest{Key: key}},
		{Direct: true, Write: scenario.makeIdentifiedPut(firstSequence, 8)},
		{Write: scenario.makeIdentifiedPut(firstSequence+1, 1)},
		{Write: rangeDelete},
		{Scan: &pb.ScanRequest{Span: makeKeySpan(1, 9)}},
		{MultiGet: &pb.MultiGetRequest{Keys: [][]byte{key}, ReadTimestamp: timestamp}},
		{MultiScan: &pb.MultiScanRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.FromKey(key))}, Limit: 1, ReadTimestamp: timestamp}},
		{GetUsage: &pb.GetUsageRequest{Span: span}},
		{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{span}}},
	}
}

// runUserScenario has a user with every permission. Node 1 leads the directory, node 2 key 1, and node 3 key 8.
func runUserScenario(t *testing.T, script func(scenario *scenario, tenant *user)) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario := startTwoShardScenario(t, seed)
			script(scenario, scenario.newUserClient().user)
		})
	}
}

func TestLeaderWithOldRolesServesNoUserUntilItHasRefreshed(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		t, leader := scenario.t, scenario.machines[2]
		timestamp := scenario.servePut(leader, 8)
		for _, request := range scenario.listUserRequests(tenant.name, 1, timestamp) {
			require.Nil(t, scenario.serveForUser(leader, tenant.name, request).Error, request)
		}
		scenario.dropDirectoryCalls(leader)
		require.Nil(t, scenario.runOnGate(scenario.machines[3], tenant.revokeRole))
		for _, request := range scenario.listUserRequests(tenant.name, 11, timestamp) {
			require.Contains(t, []pb.ErrorCode{codeUnavailable, codeDenied}, scenario.serveForUser(leader, tenant.name, request).Error.GetCode(), request)
		}
		require.ErrorContains(t, scenario.runOnGate(leader, (*access.Gate).ConfirmRoles), "the roles have changed")
		scenario.servePut(leader, 8)

		scenario.world.SetFilter(nil)
		scenario.runFor(15 * time.Second)
		for _, request := range scenario.listUserRequests(tenant.name, 21, timestamp) {
			require.Equal(t, codeDenied, scenario.serveForUser(leader, tenant.name, request).Error.GetCode(), request)
		}
	})
}

func TestRevokedUserIsRefusedByANodeThatCannotReachTheDirectory(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		t, separated := scenario.t, scenario.machines[4]
		read := &pb.Request{Direct: true, Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: scenario.servePut(separated, 1)}}
		require.NotNil(t, scenario.serveForUser(separated, tenant.name, read).Get.GetRow())
		scenario.isolateMachines(separated)
		require.Nil(t, scenario.runOnGate(scenario.machines[0], tenant.revokeRole))
		require.Equal(t, codeDenied, scenario.serveForUser(scenario.machines[3], tenant.name, read).Error.GetCode())
		require.Equal(t, codeUnavailable, scenario.serveForUser(separated, tenant.name, read).Error.GetCode())
		require.Equal(t, codeUnavailable, scenario.runOnGate(separated, (*access.Gate).ConfirmRoles).GetCode())
	})
}

func TestDeposedLeaderDoesNotAnswerTheRetryOfAUser(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		leader, put := scenario.machines[2], &pb.Request{Direct: true, Write: scenario.makeIdentifiedPut(1, 8)}
		commit := scenario.serveForUser(leader, tenant.name, put).Write.CommitTimestamp
		require.Equal(scenario.t, commit, scenario.serveForUser(leader, tenant.name, put).Write.GetCommitTimestamp())
		scenario.isolateMachines(leader)
		require.NotNil(scenario.t, scenario.serveForUser(leader, tenant.name, put).Error)
	})
}

func TestUsersAreServedWithoutTheDirectory(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		leader := scenario.machines[2]
		scenario.dropShardMessages(identity.DirectoryShardID)
		scenario.runFor(5 * time.Second)
		for _, request := range scenario.listUserRequests(tenant.name, 1, scenario.servePut(leader, 8)) {
			if request.Write.GetPurge().GetClaimsOnly() { // The directory stores the names.
				continue
			}
			require.Nil(scenario.t, scenario.serveForUser(leader, tenant.name, request).Error, request)
		}
		require.Nil(scenario.t, scenario.runOnGate(leader, (*access.Gate).ConfirmRoles))
	})
}

func TestGrantsApplyAtOnceAndReachNoDataShard(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, _ *user) {
		scenario.machines[4].kill(forever)
		visitCount := 0
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			if decodeShardRequest(channel, payload).GetLogRequestPolicy() != nil {
				visitCount++
			}
			return true
		})
		for index := range 100 {
			name := fmt.Sprint("tenant-", index)
			scenario.addToRole(scenario.machines[index%4], &pb.Role{Name: name, Users: []string{name}, ReadSpans: []*pb.Span{makeKeySpan(1, 9)}})
			scan := &pb.Request{Scan: &pb.ScanRequest{Span: makeKeySpan(1, 9)}}
			require.Nil(scenario.t, scenario.serveForUser(scenario.machines[(index+1)%4], name, scan).Error)
		}
		require.Zero(scenario.t, visitCount)
	})
}

func TestChangesOfRolesAndLimitsNeedEveryShard(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		t, gateway, change := scenario.t, scenario.machines[0], &pb.ChangePurgeSettingsRequest{MaxBytes: 1}
		scenario.dropShardMessages(firstShard + 1)
		expected := fmt.Sprintf("shard %d has not confirmed", firstShard+1)
		require.ErrorContains(t, scenario.runOnGate(gateway, tenant.revokeRole), expected)
		_, failure := callPurges(scenario, gateway, func(service *purge.Service, done func(*pb.PurgeSettings, *pb.Error)) {
			service.ChangeSettings(change, "", done)
		})
		require.ErrorContains(t, failure, expected)
		scenario.world.SetFilter(nil)
		scenario.runFor(10 * time.Second)
		require.Nil(t, scenario.runOnGate(gateway, (*access.Gate).WaitForRoles))
		scenario.changePurgeSettings(gateway, change)
	})
}

func TestRaisedLimitsApplyOnANodeThatHasMissedTheirChange(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, _ *user) {
		gateway := scenario.machines[4]
		scenario.changePurgeSettings(gateway, &pb.ChangePurgeSettingsRequest{MaxBytes: 1, MaxShardCount: 1})
		cutoff := hlc.Timestamp(scenario.servePut(gateway, 8))
		checkLimits := func(_ *access.Gate, done func(*pb.Error)) {
			gateway.node.Purges.Limits.CheckLimits([]*pb.Span{makeKeySpan(1, 9)}, cutoff, done)
		}
		require.ErrorContains(scenario.t, scenario.runOnGate(gateway, checkLimits), "above the limit of 1")
		scenario.dropDirectoryCalls(gateway)
		scenario.changePurgeSettings(scenario.machines[3], &pb.ChangePurgeSettingsRequest{MaxBytes: 1 << 30, MaxShardCount: 2})
		require.Nil(scenario.t, scenario.runOnGate(gateway, checkLimits))
		require.EqualValues(scenario.t, 1, gateway.node.Purges.GetSettings().MaxBytes)
	})
}

func TestRevocationWaitsForAnUndecidedCrossShardWrite(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		home, write := scenario.machines[1], scenario.makeIdentifiedPut(1, 1)
		write.Mutations, write.HomePosition = append(write.Mutations, &pb.Mutation{Key: makeKey(8)}), 1
		hasUndecidedWrite := func() (isFound bool) {
			require.Nil(scenario.t, scenario.runOnGate(home, func(_ *access.Gate, done func(*pb.Error)) {
				home.node.Store.ReadState(firstShard, nil, func(state *shard.State, failure *pb.Error) {
					isFound = failure == nil && len(state.Pending) > 0 && !state.Pending[0].IsDecided()
					done(failure)
				})
			}))
			return isFound
		}
		scenario.world.SetFilter(func(_, _ identity.NodeID, channel transport.Channel, payload []byte) bool {
			return decodeShardRequest(channel, payload).GetCommand().GetPrepare() == nil
		})
		home.process.Post(func() {
			home.node.Serve(&pb.Request{Principal: tenant.name, Direct: true, Write: write}, func(*pb.Response) {})
		})
		scenario.runFor(50 * time.Millisecond)
		require.True(scenario.t, hasUndecidedWrite())
		require.Nil(scenario.t, scenario.runOnGate(scenario.machines[0], tenant.revokeRole))
		require.False(scenario.t, hasUndecidedWrite())
	})
}

// proposeUnknownRoles makes leader log a version of the roles that no node has, on the shard of key 8.
func proposeUnknownRoles(leader *machine) *shardpb.SettingVersion {
	policy := &shardpb.RequestPolicy{RolesVersion: &shardpb.SettingVersion{Sequence: math.MaxUint64}}
	command := &shardpb.Command{Kind: &shardpb.Command_SetRequestPolicy{SetRequestPolicy: policy}}
	leader.process.Post(func() { leader.node.Store.Propose(firstShard+1, command, func(shard.Result) {}) })
	return policy.RolesVersion
}

func TestDeferredWriteIsCheckedAgainstLaterRoles(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, tenant *user) {
		leader, isSplitLogged := scenario.machines[2], false
		// An unapplied split defers writes.
		defer scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			isSplitLogged = isSplitLogged || channel == transport.ChannelReplica && bytes.Contains(payload, makeKey(9))
			if to == leader.id && channel == transport.ChannelReplica {
				return 100 * time.Millisecond, false
			}
			return 0, false
		})()
		leader.process.Post(func() {
			leader.node.Store.Split(firstShard+1, [][]byte{makeKey(9)}, []identity.ShardID{100}, func(failure *pb.Error) {
				require.Nil(scenario.t, failure)
			})
		})
		scenario.stepUntil(func() bool { return isSplitLogged }, "the split is logged")
		require.ErrorContains(scenario.t, scenario.runOnGate(leader, func(gate *access.Gate, done func(*pb.Error)) {
			put := &pb.Request{Principal: tenant.name, Direct: true, Write: scenario.makeIdentifiedPut(1, 8)}
			gate.ServeDirect(put, func(response *pb.Response) { done(response.Error) })
			proposeUnknownRoles(leader)
		}), "the roles have changed")
	})
}

func TestVoterReportsRolesThatItHasNotApplied(t *testing.T) {
	runUserScenario(t, func(scenario *scenario, _ *user) {
		leader, voter := scenario.machines[2], scenario.machines[3]
		scenario.world.SetFilter(func(from, _ identity.NodeID, channel transport.Channel, _ []byte) bool {
			return channel != transport.ChannelReplica || from == leader.id
		})
		expected := proposeUnknownRoles(leader)
		scenario.runFor(500 * time.Millisecond)
		var actual *shardpb.SettingVersion
		require.Nil(scenario.t, scenario.runOnGate(voter, func(_ *access.Gate, done func(*pb.Error)) {
			voter.node.Store.Voters.PollVoter(firstShard+1, 0, func(report *storepb.VoterReport) {
				actual = report.GetRolesVersion()
				done(nil)
			})
		}))
		require.Equal(scenario.t, expected.Sequence, actual.GetSequence())
	})
}

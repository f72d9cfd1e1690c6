package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/access"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
)

func makeAddRequest() *pb.Request {
	return &pb.Request{Write: &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(2), Computation: &pb.Computation{Add: new(int64(1))}}}}}
}

func checkLatestGate(gateway *machine) *pb.Error {
	return gateway.node.Directory.CheckGate(newRelease, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "tests")
}

// runGatedCalls returns the code with which gateway answers an add, a feed, and the check of a gate of the latest version.
func (scenario *scenario) runGatedCalls(gateway *machine) []pb.ErrorCode {
	startFeed := func(_ *access.Gate, done func(*pb.Error)) {
		send := func(_ feed.Response, sent func()) { sent() }
		request := &pb.WatchRequest{Span: makeKeySpan(1, 9), UntilTimestamp: uint64(gateway.node.Loop.GetWallTime().Add(time.Second).UnixNano())}
		gateway.node.Feeds.StartFeed("", request, feed.Consumer{Send: send, OnEnd: done})
	}
	checkGate := func(_ *access.Gate, done func(*pb.Error)) { done(checkLatestGate(gateway)) }
	return []pb.ErrorCode{
		scenario.serveOnGateway(gateway, makeAddRequest()).Error.GetCode(),
		scenario.runOnGate(gateway, startFeed).GetCode(),
		scenario.runOnGate(gateway, checkGate).GetCode(),
	}
}

func TestSuccessorKeepsItsLimitsAndFeaturesWithoutTheDirectory(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	gateway := scenario.machines[0]
	scenario.limitPurgeSize(gateway, 1)
	cutoff := hlc.Timestamp(scenario.servePut(gateway, 8))
	scenario.powerOffAll()
	scenario.machines[4].scheduleStart(forever)
	scenario.dropShardMessages(identity.DirectoryShardID)
	scenario.runFor(3 * time.Second)
	scenario.allowRecovery()
	require.True(t, scenario.waitUntil(func() bool { return gateway.node != nil && len(gateway.node.Directory.GetRecoveries()) > 0 }, time.Minute))
	scenario.runFor(3 * time.Second)
	require.False(t, gateway.node.Directory.IsSynced())

	failure := scenario.runOnGate(gateway, func(_ *access.Gate, done func(*pb.Error)) {
		gateway.node.Purges.Limits.CheckLimits([]*pb.Span{makeKeySpan(1, 9)}, cutoff, done)
	})
	assert.Contains(t, failure.GetMessage(), "above the limit")
	assert.Equal(t, make([]pb.ErrorCode, 3), scenario.runGatedCalls(gateway))
}

func TestJoiningNodeRefusesNoFeatureForGood(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, addSixthMachine)
	joining := scenario.machines[founderCount]
	joining.kill(time.Second)
	require.NoError(t, joining.disk.Remove(dataDirectory+"/directory-cache"))
	scenario.dropDirectoryCalls(joining)
	scenario.runFor(3 * time.Second)
	require.Equal(t, codeUnavailable, checkLatestGate(joining).GetCode())
	_, failure := joining.node.Directory.FindClusterVersion()
	require.Equal(t, codeUnavailable, failure.GetCode())

	scenario.world.SetFilter(nil)
	scenario.runFor(10 * time.Second)
	require.Equal(t, make([]pb.ErrorCode, 3), scenario.runGatedCalls(joining))
}

// A real node of that release would have discarded the fields that it does not know.
func TestRemovedNodeOfAnEarlierReleaseForwardsNoWriteAfterAFinalization(t *testing.T) {
	t.Parallel()
	cluster := newCluster(Options{Seed: 1, ClusterVersion: baselineRelease})
	cluster.parameters = getScenarioParameters()
	addSixthMachine(&cluster.parameters)
	cluster.startMachines()
	cluster.requireProgress(cluster.findProblem)
	scenario := &scenario{cluster: cluster, t: t}
	spare, operator := scenario.decommissionSpare(), scenario.machines[0]
	scenario.servePut(spare, 1)
	for _, founder := range scenario.machines[:founderCount] {
		founder.installRelease(newRelease)
		scenario.runFor(3 * time.Second)
	}
	scenario.dropDirectoryCalls(spare)
	require.Nil(t, scenario.runOnGate(operator, func(_ *access.Gate, done func(*pb.Error)) {
		operator.node.Directory.FinalizeVersion(newRelease, nil, done)
	}))
	require.NotNil(t, scenario.serveWrite(spare, &pb.WriteRequest{Mutations: []*pb.Mutation{{Key: makeKey(2)}}}).Error)
	require.False(t, scenario.hasRow(operator, 2))
}

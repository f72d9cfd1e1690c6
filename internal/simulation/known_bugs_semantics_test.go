package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/transport"
)

func (scenario *scenario) setAllClockOffsets(offset time.Duration) {
	for _, machine := range scenario.machines {
		machine.setClockOffset(offset)
	}
}

// The first shard reports its timestamp before both puts, and the second one after them. The second
// leader stamps its put before it hears that a read has moved the first shard ahead.
func TestLatestScanThatHasALaterPutHasTheEarlierOne(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		t, firstLeader, secondLeader := scenario.t, scenario.machines[1], scenario.machines[2]
		scenario.world.AddInterceptor(func(_, to identity.NodeID, channel transport.Channel, payload []byte) (time.Duration, bool) {
			switch {
			case to != secondLeader.id:
				return 0, false
			case decodeShardRequest(channel, payload).GetGetReadTimestamp():
				return 100 * time.Millisecond, false
			}
			return 30 * time.Millisecond, false
		})
		var response *pb.Response
		gateway.process.Post(func() { gateway.node.Serve(newFullScan(0), func(result *pb.Response) { response = result }) })
		scenario.runFor(10 * time.Millisecond)
		ahead := hlc.FromTime(scenario.world.GetWallTime().Add(maxClockOffset * 9 / 10))
		require.Nil(t, scenario.serveOnGateway(firstLeader, &pb.Request{Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: uint64(ahead)}}).Error)
		scenario.servePut(firstLeader, 1)
		laterCommit := scenario.servePut(secondLeader, 9)
		require.True(t, scenario.runUntil(func() bool { return response != nil }, time.Second))
		require.Nil(t, response.Error)
		require.GreaterOrEqual(t, response.Scan.ReadTimestamp, laterCommit)
		assert.EqualValues(knownbug.ExpectFailure(t, "known-scan-order"), 2, response.Scan.RowCount)
	})
}

func TestHistoryOutlastsALastingForwardStepOfAllClocks(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, func(parameters *parameters) {
		parameters.historyDuration, parameters.erasureDeadline = time.Minute, 100*time.Second
	})
	scenario.putKey(1, 1)
	read := newFullScan(scenario.history.highestTimestamp)
	scenario.setAllClockOffsets(time.Hour)
	scenario.runFor(15 * time.Second)
	scenario.correctClocks()
	scenario.runFor(time.Second)
	failure := scenario.sendOnce(scenario.machines[0], read).Error
	assert.NoError(knownbug.ExpectFailure(t, "clock-step-shortens-history"), scenario.requireNoOtherFailure(failure, "GC threshold"))
}

func TestReturnedCutoffIsAcceptedAfterAnOutageAndABackwardStepOfAllClocks(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, nil)
	scenario.setAllClockOffsets(10 * time.Second)
	scenario.runFor(time.Second)
	leader, _ := scenario.logOnLeaderAlone(maxClockOffset)
	cutoff := scenario.sendOnce(leader, newCutoffRequest()).GetTimestamp.GetTimestamp()
	require.NotZero(t, cutoff)
	scenario.powerOffAll()
	leader.powerOff(forever)
	scenario.correctClocks()
	scenario.world.SetFilter(nil)
	scenario.runFor(time.Second)
	scenario.allowRecovery()
	scenario.runFor(2 * time.Second)
	require.Nil(t, scenario.serveWrite(scenario.listRunning()[0], &pb.WriteRequest{RangeDeletes: listAllSpans(), Cutoff: cutoff}).Error)
}

func TestWritesResumeAfterManyClientsHadWrongClocks(t *testing.T) {
	t.Parallel()
	const offset = 24 * time.Hour
	scenario := startScenario(t, 0, nil)
	scenario.restartAhead(offset)
	for range shard.MaxExpiredClientCount + 1 {
		scenario.client = scenario.newClient(true, 3*time.Second)
		scenario.client.clockOffset = offset
		scenario.putKey(1, 1)
	}
	scenario.restartAhead(offset + 2*time.Hour)
	scenario.correctClocks()
	scenario.runFor(10 * time.Second)
	scenario.client = scenario.newClient(true, 3*time.Second)
	require.Nil(t, scenario.tryGet(1, 0))
	failure := scenario.tryWrite(scenario.makePut(1))
	assert.NoError(knownbug.ExpectFailure(t, "request-threshold-ahead"), scenario.requireNoOtherFailure(failure, "is older than"))
}

// The edit is a write above the cutoff, which the rule keeps. An edit after the commit fails.
func TestEditBetweenAPurgesCutoffAndItsCommitSurvives(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		edit, lateEdit := scenario.makePut(1), scenario.makePut(2)
		edit.Precondition = &pb.Precondition{Key: makeKey(1), IfTimestamp: scenario.servePut(gateway, 1)}
		lateEdit.Precondition = &pb.Precondition{Key: makeKey(2), IfTimestamp: scenario.servePut(gateway, 2)}
		purge := &pb.WriteRequest{RangeDeletes: listAllSpans(), Cutoff: scenario.requireCutoff(gateway)}
		require.Nil(scenario.t, scenario.serveWrite(gateway, edit).Error)
		require.Nil(scenario.t, scenario.serveWrite(gateway, purge).Error)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.serveWrite(gateway, lateEdit).Error.GetCode())
		require.True(scenario.t, scenario.hasRow(gateway, 1))
		require.False(scenario.t, scenario.hasRow(gateway, 2))
	})
}

func TestRevokedUserIsRefusedByANodeThatCannotReachTheDirectory(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		tenant, separated := scenario.newUserClient().user, scenario.machines[4]
		scenario.putKey(1, 1)
		read := &pb.Request{Principal: tenant.name, Direct: true, Get: &pb.GetRequest{Key: makeKey(1), ReadTimestamp: scenario.history.highestTimestamp}}
		scenario.runFor(time.Second)
		scenario.isolateMachines(separated)
		scenario.runFor(time.Second)
		_ = scenario.runOnGate(scenario.machines[0], tenant.revokeRole) // It fails without the separated node, but the change is stored.
		scenario.runFor(time.Minute)
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, scenario.sendOnce(scenario.machines[0], read).Error.GetCode())
		assert.Nil(knownbug.ExpectFailure(scenario.t, "stale-roles-without-directory"), scenario.sendOnce(separated, read).Get)
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/knownbug"
	"github.com/wilvane/tidemark/internal/shard"
)

func (scenario *scenario) setAllClockOffsets(offset time.Duration) {
	for _, machine := range scenario.machines {
		machine.setClockOffset(offset)
	}
}

// The first shard is further ahead than the second one's leader follows. The first page reads only one of them.
func TestLatestScanHasNoPutThatWasSentAfterItsFirstPage(t *testing.T) {
	for name, isReverse := range map[string]bool{"forward": false, "reverse": true} {
		t.Run(name, func(t *testing.T) {
			runNamedScenario(t, func(scenario *scenario, gateway *machine) {
				t, firstKey, lastKey, firstLeader := scenario.t, 1, 9, scenario.machines[1]
				if isReverse {
					firstKey, lastKey, firstLeader = lastKey, firstKey, scenario.machines[2]
				}
				scenario.servePut(gateway, firstKey)
				ahead := hlc.FromTime(scenario.world.GetWallTime().Add(10 * maxClockOffset))
				firstLeader.process.Post(func() { firstLeader.node.Store.Timestamps.ObserveIssuedTimestamp(ahead) })
				require.Nil(t, scenario.serveOnGateway(firstLeader, &pb.Request{Get: &pb.GetRequest{Key: makeKey(firstKey), ReadTimestamp: uint64(ahead)}}).Error)
				scan := newFullScan(0)
				scan.Scan.Limit, scan.Scan.Reverse = 1, isReverse
				page := scenario.serveOnGateway(gateway, scan).Scan
				require.NotNil(t, page.GetRemainingSpan())
				scenario.servePut(gateway, lastKey)
				scan.Scan.Span, scan.Scan.ReadTimestamp = page.RemainingSpan, page.ReadTimestamp
				response := scenario.serveOnGateway(gateway, scan)
				require.Nil(t, response.Error)
				require.Zero(t, response.Scan.RowCount)
			})
		})
	}
}

// The step lasts longer than the store's step delay of 40 s, and is within a quarter of the erasure window.
func TestHistoryOutlastsALastingStepThatErasureCanAbsorb(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const step = 35 * time.Second
			scenario := startScenario(t, 0, func(parameters *parameters) {
				parameters.historyDuration, parameters.erasureDeadline = 80*time.Second, 240*time.Second
			})
			scenario.runFor(20 * time.Second)
			scenario.putKey(1, 1)
			read := newFullScan(scenario.history.highestTimestamp)
			if isRestarted {
				scenario.restartAhead(step)
			} else {
				scenario.setAllClockOffsets(step)
			}
			scenario.runFor(62 * time.Second)
			require.Nil(t, scenario.serveOnGateway(scenario.machines[0], read).Error)
			scenario.runFor(35 * time.Second)
			require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, scenario.serveOnGateway(scenario.machines[0], read).Error.GetCode())
		})
	}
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
	var evicted []*pb.WriteRequest
	for range shard.MaxExpiredClientCount + 1 {
		scenario.client = scenario.newClient(true, 3*time.Second)
		scenario.client.clockOffset = offset
		evicted = append(evicted, scenario.makePut(1))
		require.Nil(t, scenario.tryWrite(evicted[len(evicted)-1]))
	}
	scenario.restartAhead(offset + 2*time.Hour)
	scenario.correctClocks()
	scenario.restartAhead(0) // The nodes forget the step, which would let them accept IDs that are a day ahead.
	scenario.runFor(10 * time.Second)
	scenario.client = scenario.newClient(true, 3*time.Second)
	gateway := scenario.machines[0]
	scenario.putKey(1, 2)
	scenario.purgeAll()
	for _, write := range []*pb.WriteRequest{evicted[0], evicted[len(evicted)-1]} {
		require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, scenario.sendOnce(gateway, &pb.Request{Write: write}).Error.GetCode())
	}
	require.False(t, scenario.hasRow(gateway, 1))

	for _, options := range []*pb.PurgeOptions{{Name: "job"}, {Seal: true}} {
		purge := scenario.makePurge("", 2)
		purge.Purge = options
		refusal := scenario.serveWrite(gateway, purge).Error
		require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, refusal.GetCode(), options)
		purge.Id = &pb.RequestId{ClientId: purge.Id.ClientId, Sequence: 2, Timestamp: refusal.Timestamp + 1}
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, scenario.serveWrite(gateway, purge).Error.GetCode(), options)
		purge.Id = &pb.RequestId{ClientId: purge.Id.ClientId, Sequence: 3, Timestamp: refusal.Timestamp}
		require.Nil(t, scenario.serveWrite(gateway, purge).Error, options)
	}
	scenario.servePut(gateway, 1) // It has no ID.

	changeSeal := func(id *pb.RequestId, isRemoval bool) *pb.Error {
		return scenario.waitForCall(func(done func(*pb.Error)) {
			gateway.process.Post(func() {
				gateway.node.Purges.Seals.IssueSealFence(listAllSpans(), func(fence *pb.Fence, failure *pb.Error) {
					require.Nil(t, failure)
					request := &pb.SealRequest{Span: listAllSpans()[0], Id: id, Fence: fence, RemovesAll: isRemoval}
					gateway.node.Purges.Seals.ChangeSeal("", request, isRemoval, func(_ *pb.SealResponse, failure *pb.Error) { done(failure) })
				})
			})
		})
	}
	for _, isRemoval := range []bool{false, true} {
		refusal := changeSeal(&pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}, isRemoval)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, refusal.GetCode())
		require.Equal(t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			changeSeal(&pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: refusal.Timestamp + 1}, isRemoval).GetCode())
		assert.Nil(t, changeSeal(&pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: refusal.Timestamp}, isRemoval))
		assert.Nil(t, changeSeal(nil, isRemoval))
	}
	scenario.servePut(gateway, 1)
	purge := scenario.makePurge("without-id", 2)
	purge.Id, purge.LowestUnansweredSequence = nil, 0
	for _, isAlreadyRun := range []bool{false, true} {
		response := scenario.serveWrite(gateway, purge)
		require.Nil(t, response.Error)
		require.Equal(t, isAlreadyRun, response.Write.AlreadyRun)
	}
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

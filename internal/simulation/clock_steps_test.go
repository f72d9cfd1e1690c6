package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/shard"
	"github.com/wilvane/tidemark/internal/store"
)

func TestWritesResumeAfterMostClocksWereADayAhead(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addShardAndMachine, func(scenario *scenario) {
				earlier := scenario.makePut(1)
				require.Nil(scenario.t, scenario.tryWrite(earlier))
				commit := scenario.history.highestTimestamp
				for _, machine := range scenario.machines[:3] {
					machine.setClockOffset(24 * time.Hour)
				}
				if isRestarted {
					scenario.powerOffAll()
				}
				scenario.runFor(3 * time.Second)
				scenario.correctClocks()
				scenario.runFor(time.Second)
				scenario.client = scenario.newClient(true, 3*time.Second)
				scenario.putKey(2, 1)
				scenario.putAcrossShards()
				scenario.purgeAll()
				// A node that has known only the wrong time evicts the result.
				if retry := scenario.sendOnce(scenario.machines[0], &pb.Request{Write: earlier}); isRestarted && retry.Error != nil {
					require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, retry.Error.Code)
				} else {
					require.Equal(scenario.t, commit, retry.Write.GetCommitTimestamp())
				}
				require.Nil(scenario.t, scenario.tryScan())
			})
		})
	}
}

func TestHistoryOutlastsABriefForwardStepOfAllClocks(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.putKey(1, 1)
		beforePurge := scenario.history.highestTimestamp
		scenario.purgeAll()
		for _, machine := range scenario.machines {
			machine.setClockOffset(24 * time.Hour)
		}
		scenario.runFor(3 * time.Second)
		scenario.correctClocks()
		scenario.runFor(time.Second)
		response := scenario.sendOnce(scenario.machines[0], newFullScan(beforePurge))
		require.Nil(scenario.t, response.Error)
		require.EqualValues(scenario.t, 1, response.Scan.RowCount)
	})
}

func (scenario *scenario) restartAhead(offset time.Duration) {
	for _, machine := range scenario.machines {
		machine.setClockOffset(offset)
	}
	scenario.powerOffAll()
	scenario.runFor(3 * time.Second)
}

func TestShardExplainsARefusalAfterTooManyClientsHadWrongClocks(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 0, nil)
	const offset = 24 * time.Hour
	scenario.restartAhead(offset)
	for range shard.MaxExpiredClientCount + 1 {
		scenario.client = scenario.newClient(true, 3*time.Second)
		scenario.client.clockOffset = offset
		scenario.putKey(1, 1)
	}
	scenario.restartAhead(offset + 2*time.Hour)
	scenario.correctClocks()
	scenario.runFor(time.Second)
	put := scenario.makePut(1)
	put.Id = &pb.RequestId{ClientId: 1, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime()))}
	require.Equal(t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, scenario.serveWrite(scenario.machines[0], put).Error.GetCode())
	require.Contains(t, scenario.listVoters()[0].node.Store.GetPutRefusal(firstShard), "refuses writes until 2027-01-02T00:00")
}

func TestWritesResumeAfterIDsOfWrongClocksWereEvicted(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		scenario.restartAhead(24 * time.Hour)
		evicted := scenario.makePut(1)
		scenario.client.clockOffset = 24 * time.Hour
		require.Nil(scenario.t, scenario.tryWrite(evicted))
		scenario.restartAhead(24*time.Hour + 2*time.Hour)
		scenario.correctClocks()
		scenario.client.clockOffset = 0
		scenario.runFor(time.Second)
		retry := scenario.sendOnce(scenario.machines[0], &pb.Request{Write: evicted})
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, retry.Error.GetCode())
		scenario.putKey(2, 1)
		scenario.client = scenario.newClient(true, 3*time.Second)
		scenario.purgeAll()
	})
}

func TestRequestIDFarFromTheClockIsRefused(t *testing.T) {
	runScenario(t, nil, func(scenario *scenario) {
		sendPut := func(offset time.Duration) pb.ErrorCode {
			write := scenario.makePut(1)
			write.Id = &pb.RequestId{ClientId: 7, Sequence: 1, Timestamp: uint64(hlc.FromTime(scenario.world.GetWallTime().Add(offset)))}
			return scenario.sendOnce(scenario.machines[0], &pb.Request{Write: write}).Error.GetCode()
		}
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, sendPut(shard.RequestLifetime+time.Minute))
		require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_REQUEST_EXPIRED, sendPut(-shard.RequestLifetime-time.Minute))
	})
}

func TestTwoFoundersRecoverFromOneWrongClock(t *testing.T) {
	cluster := newCluster(Options{Log: getEventWriter()})
	cluster.parameters = parameters{
		machineCount: founderCount, replicationFactor: 2, shardCount: 1, keyCount: 10, budgets: store.DivideMemory(64 << 20),
		historyDuration: longHistory, erasureDeadline: 6 * longHistory, repairDelay: time.Hour, clockResolution: 1,
	}
	cluster.startMachines()
	cluster.machines[0].setClockOffset(time.Hour)
	cluster.runFor(2 * time.Second)
	cluster.machines[0].setClockOffset(0)
	cluster.checkRecovery()
	require.NoError(t, cluster.finish().Err)
}

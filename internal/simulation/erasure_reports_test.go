package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// This is the schedule by which seed 7095042 missed the limit on erasure.
func TestDelayedReportDoesNotCountAsARestoredDisk(t *testing.T) {
	const delay = 40 * time.Second
	runScenario(t, shortenHistory, func(scenario *scenario) {
		leader, reporter := scenario.machines[0], scenario.machines[4]
		scenario.transferLeader(identity.DirectoryShardID, leader)
		scenario.putKey(1, 1)
		startTime := scenario.getTime()
		removeDelay := scenario.world.AddInterceptor(func(from, to identity.NodeID, channel transport.Channel, _ []byte) (time.Duration, bool) {
			if from == reporter.id && to == leader.id && channel == transport.ChannelRPC {
				return delay, false
			}
			return 0, false
		})
		scenario.runFor(2 * time.Second)
		removeDelay()
		receipt := scenario.purgeKeys(1, 2)
		scenario.requireErasure(receipt)
		isErased := true
		for isErased && scenario.getTime() < startTime+delay+5*time.Second {
			isErased = scenario.isErasedAfter(receipt, 100*time.Millisecond)
		}
		require.True(scenario.t, isErased)
	})
}

func (scenario *scenario) getErasureTime(erasedPurge *pb.Purge) hlc.Timestamp {
	gateway := scenario.machines[0]
	progress, failure := scenario.getErasureProgress(gateway)
	require.Nil(scenario.t, failure)
	erased, err := scenario.newCatalogOn(gateway).RecordErasureTime(scenario.t.Context(), erasedPurge, progress)
	require.NoError(scenario.t, err)
	return erased
}

func TestErasureTimeFollowsOnlyARestoredDiskThatHeldTheRows(t *testing.T) {
	runScenario(t, shortenHistory, func(scenario *scenario) {
		restored := scenario.machines[4]
		scenario.putKey(1, 1)
		earlier := scenario.purgeKeys(1, 2)
		scenario.requireErasure(earlier)
		scenario.putKey(1, 1)
		backup, receipt := restored.disk.Clone(), scenario.purgeKeys(1, 2)
		earlier.Id, receipt.Id = "earlier", "restored"
		scenario.requireErasure(receipt)
		earlierTime, firstTime := scenario.getErasureTime(earlier), scenario.getErasureTime(receipt)
		scenario.powerOffAll()
		scenario.runFor(10 * time.Second)
		scenario.requireErasure(receipt)
		require.Equal(scenario.t, firstTime, scenario.getErasureTime(receipt))

		scenario.runBrieflyOnCopy(restored, backup)
		scenario.runFor(5 * time.Second)
		scenario.requireRestoredDisk(receipt, restored)
		committedTime := hlc.FromTime(scenario.world.GetWallTime())
		restored.scheduleStart(0)
		scenario.requireErasure(receipt)
		require.Greater(scenario.t, scenario.getErasureTime(receipt), committedTime)
		require.Equal(scenario.t, earlierTime, scenario.getErasureTime(earlier))
	})
}

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// delayRPCs delays the requests and responses that slow sends or receives. Its leaderships stay.
func (scenario *scenario) delayRPCs(slow *machine, delay time.Duration) {
	scenario.world.AddInterceptor(func(from, to identity.NodeID, channel transport.Channel, _ []byte) (time.Duration, bool) {
		if channel == transport.ChannelRPC && (from == slow.id || to == slow.id) {
			return delay, false
		}
		return 0, false
	})
}

// measureSuspendedShare sends a latest scan and a multi-get through gateway every 50 ms for 3 s, beside puts of their keys.
// It returns the share of the time, until the last answer, for which the first shard was suspended.
func (scenario *scenario) measureSuspendedShare(gateway *machine) (share float64, longestPut time.Duration) {
	leader := scenario.machines[1]
	stopPuts := scenario.startPuts(leader, 1)
	sampleCount, suspendedCount, isDone := 0, 0, false
	var takeSample func()
	takeSample = func() {
		if sampleCount++; leader.findReplica(firstShard).HasSuspendedCommits() {
			suspendedCount++
		}
		if !isDone {
			scenario.world.Schedule(time.Millisecond, takeSample)
		}
	}
	takeSample()
	var calls []*startedCall
	for range 60 {
		calls = append(calls, scenario.startCall(gateway, newFullScan(0)), scenario.startCall(gateway, listLatestReads()["multi-get"]))
		scenario.runFor(50 * time.Millisecond)
	}
	for _, call := range calls {
		scenario.requireAnswer(call, 10*time.Second)
	}
	isDone = true
	require.NotZero(scenario.t, gateway.node.Coordinator.GetStats().SuspendingReadCount)
	return float64(suspendedCount) / float64(sampleCount), stopPuts()
}

func TestSlowGatewayDelaysNoPutOfHealthyLeaders(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			scenario := startTwoShardScenario(t, 1)
			scenario.delayRPCs(scenario.machines[4], delay)
			_, longestPut := scenario.measureSuspendedShare(scenario.machines[4])
			require.Less(t, longestPut, 50*time.Millisecond) // In simulated time.
		})
	}
}

func TestReadsOfASlowLeaderSuspendAnotherShardForAtMostHalfOfTheTime(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			scenario := startTwoShardScenario(t, 1)
			scenario.delayRPCs(scenario.machines[2], delay)
			share, _ := scenario.measureSuspendedShare(scenario.machines[4])
			require.LessOrEqual(t, share, 0.5)
		})
	}
}

// The puts are outside the read, so that its check has to examine the first shard.
func TestLatestReadDoesNotWaitForInspections(t *testing.T) {
	runNamedScenario(t, func(scenario *scenario, gateway *machine) {
		stopPuts := scenario.startPuts(scenario.machines[1], 0)
		for _, running := range scenario.machines {
			running.process.SetStalled(env.TaskInspect, true)
		}
		for range 10 {
			scenario.requireAnswer(scenario.startCall(gateway, listLatestReads()["multi-get"]), time.Second)
			scenario.requireAnswer(scenario.startCall(gateway, &pb.Request{Scan: &pb.ScanRequest{Span: makeKeySpan(1, 10)}}), time.Second)
		}
		for _, running := range scenario.machines {
			running.process.SetStalled(env.TaskInspect, false)
		}
		stopPuts()
	})
}

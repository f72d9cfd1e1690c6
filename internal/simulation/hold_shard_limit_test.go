package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestShardLimitIgnoresTheSplitsOfHolds(t *testing.T) {
	t.Parallel()
	scenario := startScenario(t, 1, nil)
	gateway := scenario.machines[4]
	scenario.limitPurgesToOneShard(gateway)
	for _, keyIndex := range []int{2, 5} {
		hold := &pb.CreateHoldRequest{Name: string(makeKey(keyIndex)), Span: pb.NewSpan(keyspan.Span{Start: makeKey(keyIndex), End: makeKey(keyIndex + 1)})}
		require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.sendHold(hold, done) }))
	}
	require.True(t, scenario.waitUntil(func() bool { return len(gateway.node.Routes.List(keyspan.Span{})) == 5 }, time.Minute))
	require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 1, 2, 3, 5, 7, 9)).Error)

	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) { scenario.releaseHold(string(makeKey(5)), done) }))
	require.Nil(t, scenario.waitForCall(func(done func(*pb.Error)) {
		gateway.process.Post(func() { gateway.node.Directory.SplitShard(makeKey(8), done) })
	}))
	scenario.powerOffAll()
	scenario.runFor(10 * time.Second)
	require.Nil(t, scenario.serveWrite(gateway, scenario.makePurge("", 2, 5, 7)).Error)
	require.ErrorContains(t, scenario.serveWrite(gateway, scenario.makePurge("", 1, 2, 3, 5, 7, 9)).Error, "overlaps 2 shards")
	require.NoError(t, scenario.finish().Err)
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
)

func TestStaggeredStalledCatchUpsStayWithinTheBudgetAndDelayNoLiveFeed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ consumerCount, rowCount, valueBytes int }{
		"small rows":                  {100, 400, 100},
		"more rows than the budget":   {300, 50, 1 << 10},
		"rows of a fifth of a budget": {10, 8, backlogFeedBytes / 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backlog := startFeedBacklog(t, test.rowCount, test.valueBytes)
			gateway := backlog.machines[0]
			live := backlog.recordFeed(gateway, "", &pb.WatchRequest{Span: makeKeySpan(2, 3)})
			for index := range test.consumerCount {
				backlog.startConsumers(1, time.Second)
				backlog.runFor(100 * time.Millisecond)
				require.LessOrEqual(t, gateway.node.Feeds.GetStats().BufferedBytes, backlogFeedBytes, "consumer %d", index)
			}
			for index, valueBytes := range []int{100, backlogFeedBytes / 5, 2 * backlogFeedBytes, 100} {
				backlog.putRowsUnderKey(2, 1, valueBytes)
				backlog.waitForFeed(live, backlog.servePut(gateway, 0))
				require.Len(t, live.changes, index+1)
			}
			require.Less(t, live.maxEventLag, 300*time.Millisecond)
		})
	}
}

func TestSmallRowsOfOneNodeDoNotStarveALargeRowOfAnother(t *testing.T) {
	t.Parallel()
	const largeValueBytes = backlogFeedBytes * 3 / 4
	scenario := startScenario(t, 1, func(parameters *parameters) {
		addSecondShard(parameters)
		parameters.budgets.FeedBytes = backlogFeedBytes
		parameters.historyDuration, parameters.erasureDeadline = time.Hour, 2*time.Hour
	})
	scenario.transferLeader(firstShard, scenario.machines[0])
	scenario.transferLeader(firstShard+1, scenario.machines[1])
	gateway := scenario.machines[0]
	backlog := &feedBacklog{scenario: scenario, from: scenario.servePut(gateway, 0)}
	scenario.putRowsUnderKey(1, 8, 48<<10)
	backlog.until = scenario.servePut(gateway, 0)
	scenario.runFor(10 * time.Second)
	backlog.startConsumers(3, time.Second)
	scenario.runFor(time.Second)
	require.Greater(t, gateway.node.Feeds.GetStats().BufferedBytes, backlogFeedBytes/2)

	hasLargeRow := false
	consumer := feed.Consumer{
		Send: func(sent feed.Response, done func()) { // The feed always has small rows in progress.
			hasLargeRow = hasLargeRow || len(slices.Concat(sent.EncodedChanges...)) > largeValueBytes
			gateway.node.Loop.Schedule(200*time.Millisecond, done)
		},
		OnEnd: func(failure *pb.Error) { require.Nil(t, failure) },
	}
	gateway.process.Post(func() { gateway.node.Feeds.StartFeed("", watchAllKeys(), consumer) })
	for index := range 100 {
		if index == 50 {
			scenario.putRowsUnderKey(9, 1, largeValueBytes)
		}
		scenario.servePut(gateway, 0)
		scenario.runFor(20 * time.Millisecond)
	}
	require.True(t, hasLargeRow)
}

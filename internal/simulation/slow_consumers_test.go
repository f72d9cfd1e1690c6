package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
)

const backlogFeedBytes = 256 << 10

// steadyConsumer reads a feed at a fixed rate. Like the clients, it resumes an evicted feed from its resolved timestamp.
type steadyConsumer struct {
	timePerByte time.Duration
	changeCount int
	isFinished  bool
}

func (scenario *scenario) runSteadyConsumer(consumer *steadyConsumer, from, until uint64) {
	gateway, request := scenario.machines[0], watchAllKeys()
	request.FromTimestamp, request.UntilTimestamp = from, until
	var sendEndTime time.Duration
	send := func(sent feed.Response, done func()) {
		encoded := slices.Concat(sent.EncodedChanges...)
		require.NoError(scenario.t, sent.Trailer.UnmarshalVT(encoded))
		consumer.changeCount, from = consumer.changeCount+len(sent.Trailer.Changes), max(from, sent.Trailer.ResolvedTimestamp)
		sendEndTime = scenario.getTime() + time.Duration(len(encoded))*consumer.timePerByte
		gateway.node.Loop.Schedule(sendEndTime-scenario.getTime(), done)
	}
	onEnd := func(failure *pb.Error) {
		if consumer.isFinished = failure == nil || from == until; !consumer.isFinished {
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
			scenario.world.Schedule(max(100*time.Millisecond, sendEndTime-scenario.getTime()), func() { scenario.runSteadyConsumer(consumer, from, until) })
		}
	}
	gateway.process.Post(func() { gateway.node.Feeds.StartFeed("", request, feed.Consumer{Send: send, OnEnd: onEnd}) })
}

// feedBacklog is a scenario with rowCount rows above from, and one more at until.
type feedBacklog struct {
	*scenario
	rowCount, valueBytes int
	from, until          uint64
}

func startFeedBacklog(t *testing.T, rowCount, valueBytes int) *feedBacklog {
	scenario := startScenario(t, 1, func(parameters *parameters) {
		parameters.budgets.FeedBytes = backlogFeedBytes
		parameters.historyDuration, parameters.erasureDeadline = time.Hour, 2*time.Hour
	})
	backlog := &feedBacklog{scenario: scenario, rowCount: rowCount, valueBytes: valueBytes, from: scenario.servePut(scenario.machines[0], 0)}
	scenario.putRowsUnderKey(1, rowCount, valueBytes)
	backlog.until = scenario.servePut(scenario.machines[0], 0)
	scenario.runFor(10 * time.Second)
	return backlog
}

func (backlog *feedBacklog) startConsumers(consumerCount int, timePerByte time.Duration) []steadyConsumer {
	consumers := slices.Repeat([]steadyConsumer{{timePerByte: timePerByte}}, consumerCount)
	for index := range consumers {
		backlog.runSteadyConsumer(&consumers[index], backlog.from, backlog.until)
	}
	return consumers
}

func (backlog *feedBacklog) waitForConsumers(consumers []steadyConsumer, maxChangeCount int, timeout time.Duration) {
	require.True(backlog.t, backlog.waitUntil(func() bool {
		require.Less(backlog.t, backlog.machines[0].node.Feeds.GetStats().BufferedBytes, 2*backlogFeedBytes)
		for _, consumer := range consumers {
			require.LessOrEqual(backlog.t, consumer.changeCount, maxChangeCount)
		}
		return !slices.ContainsFunc(consumers, func(consumer steadyConsumer) bool { return !consumer.isFinished })
	}, timeout), "consumers: %+v", consumers)
	for _, consumer := range consumers {
		require.Greater(backlog.t, consumer.changeCount, backlog.rowCount)
	}
}

func TestSteadyConsumersFinishACatchUpWithoutRepeats(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		consumerCount, rowCount, valueBytes int
		timePerByte                         time.Duration
	}{
		"100 kB per second":  {30, 100, 4 << 10, 10 * time.Microsecond},
		"1 kB per second":    {30, 100, 1 << 10, time.Millisecond},
		"rows above a share": {30, 8, 64 << 10, 10 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			backlog := startFeedBacklog(t, test.rowCount, test.valueBytes)
			backlog.waitForConsumers(backlog.startConsumers(test.consumerCount, test.timePerByte), test.rowCount+1, 5*time.Minute)
		})
	}
}

func TestConsumersThatNeedAMinuteForEachRowAllFinish(t *testing.T) {
	t.Parallel()
	const consumerCount, rowCount = 3, 3
	backlog := startFeedBacklog(t, rowCount, 140<<10)
	backlog.waitForConsumers(backlog.startConsumers(consumerCount, 400*time.Microsecond), 2*consumerCount*rowCount, 20*time.Minute)
}

func TestStalledCatchUpsDelayNoFeedOfSmallRows(t *testing.T) {
	t.Parallel()
	backlog := startFeedBacklog(t, 8, 64<<10)
	backlog.startConsumers(10, time.Second)
	backlog.runFor(time.Second)
	require.Greater(t, backlog.machines[0].node.Feeds.GetStats().BufferedBytes, backlogFeedBytes/2)
	recorded := backlog.recordFeed(backlog.machines[0], "", watchAllKeys())
	backlog.waitForFeed(recorded, backlog.servePut(backlog.machines[0], 0))
	require.Len(t, recorded.changes, 1)
	require.Less(t, recorded.maxEventLag, 300*time.Millisecond)
}

func TestFeedOfLargeRowsOutlastsStalledCatchUps(t *testing.T) {
	t.Parallel()
	backlog := startFeedBacklog(t, 8, 64<<10)
	backlog.startConsumers(6, time.Second)
	backlog.runFor(time.Second)
	backlog.waitForConsumers(backlog.startConsumers(1, 10*time.Microsecond), backlog.rowCount+1, 3*time.Minute)
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/knownbug"
)

// steadyConsumer reads a feed at a fixed rate. Like the clients, it resumes an evicted feed from its resolved timestamp.
type steadyConsumer struct {
	changeCount int
	isFinished  bool
}

func (scenario *scenario) runSteadyConsumer(consumer *steadyConsumer, from, until uint64) {
	const timePerByte = 10 * time.Microsecond
	gateway, request := scenario.machines[0], watchAllKeys()
	request.FromTimestamp, request.UntilTimestamp = from, until
	send := func(sent feed.Response, done func()) {
		encoded := slices.Concat(sent.EncodedChanges...)
		require.NoError(scenario.t, sent.Trailer.UnmarshalVT(encoded))
		consumer.changeCount, from = consumer.changeCount+len(sent.Trailer.Changes), max(from, sent.Trailer.ResolvedTimestamp)
		gateway.node.Loop.Schedule(time.Duration(len(encoded))*timePerByte, done)
	}
	onEnd := func(failure *pb.Error) {
		if consumer.isFinished = failure == nil || from == until; !consumer.isFinished {
			require.Equal(scenario.t, pb.ErrorCode_ERROR_CODE_OVERLOADED, failure.Code)
			scenario.world.Schedule(100*time.Millisecond, func() { scenario.runSteadyConsumer(consumer, from, until) })
		}
	}
	gateway.process.Post(func() { gateway.node.Feeds.StartFeed("", request, feed.Consumer{Send: send, OnEnd: onEnd}) })
}

func TestSteadyConsumersFinishACatchUpWithFewRepeats(t *testing.T) {
	t.Parallel()
	const rowCount = 100 // One consumer needs about 4 s for them.
	haveAllFinished := func(consumerCount int) bool {
		scenario := startScenario(t, 1, func(parameters *parameters) { parameters.budgets.FeedBytes = 256 << 10 })
		from := scenario.servePut(scenario.machines[0], 0)
		scenario.putRowsUnderKey(1, rowCount, 4<<10)
		until := scenario.servePut(scenario.machines[0], 0)
		scenario.runFor(10 * time.Second)
		consumers := make([]steadyConsumer, consumerCount)
		for index := range consumers {
			scenario.runSteadyConsumer(&consumers[index], from, until)
		}
		hasRepeats := func(consumer steadyConsumer) bool { return consumer.changeCount > 3*rowCount }
		isUnfinished := func(consumer steadyConsumer) bool { return !consumer.isFinished }
		require.True(t, scenario.waitUntil(func() bool {
			return slices.ContainsFunc(consumers, hasRepeats) || !slices.ContainsFunc(consumers, isUnfinished)
		}, 5*time.Minute))
		return !slices.ContainsFunc(consumers, hasRepeats)
	}
	require.True(t, haveAllFinished(1))
	assert.True(knownbug.ExpectFailure(t, "feed-eviction-livelock"), haveAllFinished(30), "a consumer has received the backlog three times")
}

func TestFeedContinuesOrEndsOnANodeThatReachesNoVoter(t *testing.T) {
	t.Parallel()
	continuesOrEnds := func(cutIndexes ...int) bool {
		scenario := startScenario(t, 1, func(parameters *parameters) {
			configureFeeds(time.Minute)(parameters)
			configureThreeVotersOnSevenMachines(parameters)
		})
		scenario.assignVoters(identity.DirectoryShardID, 1, 2, 6)
		scenario.assignVoters(firstShard+1, 0, 1, 2)
		scenario.assignVoters(firstShard, 3, 4, 5)
		gateway := scenario.machines[0]
		recorded := scenario.recordFeed(gateway, "", &pb.WatchRequest{Span: makeKeySpan(1, 2)})
		require.Nil(t, recorded.failure)
		for _, index := range cutIndexes {
			scenario.cutLink(gateway, scenario.machines[index])
		}
		scenario.runFor(5 * time.Second)
		scenario.servePut(scenario.machines[3], 1)
		return scenario.waitUntil(func() bool {
			return len(recorded.changes) == 1 || recorded.failure.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE
		}, 30*time.Second)
	}
	require.True(t, continuesOrEnds(3, 4))
	assert.True(t, continuesOrEnds(3, 4, 5), "the feed has neither the put nor an error")
}

package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/knownbug"
)

func TestStalledCatchUpsDelayNoLateFeedOfSmallRows(t *testing.T) {
	t.Parallel()
	backlog := startFeedBacklog(t, 40, 8<<10)
	gateway := backlog.machines[0]
	backlog.startConsumers(60, time.Second)
	from := backlog.servePut(gateway, 0)
	backlog.putRowsUnderKey(2, 1, 500)
	backlog.runFor(3 * time.Second)
	recorded := backlog.recordFeed(gateway, "", &pb.WatchRequest{Span: makeKeySpan(2, 3), FromTimestamp: from})
	backlog.runFor(5 * time.Second)
	require.Len(t, recorded.changes, 1)
}

// The small rows pass the waiting large one, and must not keep the stalled catch-ups from being evicted for it.
func TestSteadyCatchUpOfSmallRowsDoesNotStarveOneOfLargeRows(t *testing.T) {
	t.Parallel()
	backlog := startFeedBacklog(t, 8, 48<<10)
	backlog.startConsumers(3, time.Second)
	backlog.runFor(time.Second)
	large := backlog.startConsumers(1, time.Microsecond)
	from := backlog.servePut(backlog.machines[0], 0)
	backlog.putRowsUnderKey(2, 100, 4<<10)
	until := backlog.servePut(backlog.machines[0], 0)
	backlog.runFor(3 * time.Second)
	small := &steadyConsumer{timePerByte: time.Millisecond}
	backlog.runSteadyConsumer(small, from, until)
	backlog.runFor(10 * time.Second)
	require.Positive(t, small.changeCount)
	backlog.waitForConsumers(large, backlog.rowCount+1, time.Minute)
	require.False(t, small.isFinished)
}

func TestLateFeedBesideStalledCatchUpsReadsSeveralRowsPerPoll(t *testing.T) {
	t.Parallel()
	const rowCount = 100
	backlog := startFeedBacklog(t, 40, 8<<10)
	gateway := backlog.machines[0]
	backlog.startConsumers(60, time.Second)
	request := &pb.WatchRequest{Span: makeKeySpan(2, 3), FromTimestamp: backlog.servePut(gateway, 0)}
	backlog.putRowsUnderKey(2, rowCount, 100)
	request.UntilTimestamp = backlog.servePut(gateway, 0)
	backlog.runFor(3 * time.Second)
	pageCount, isFinished := 0, false
	consumer := feed.Consumer{
		Send: func(sent feed.Response, done func()) {
			pageCount += len(sent.EncodedChanges)
			gateway.node.Loop.Post(done)
		},
		OnEnd: func(failure *pb.Error) { isFinished = failure == nil },
	}
	gateway.process.Post(func() { gateway.node.Feeds.StartFeed("", request, consumer) })
	require.True(t, backlog.waitUntil(func() bool { return isFinished }, 10*time.Second))
	assert.LessOrEqual(knownbug.ExpectFailure(t, "late-feed-waits-for-stalled-catch-ups"), pageCount, rowCount/2)
}

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/feed"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// recordedFeed is one stream. While isStalled is set, its consumer takes no further response.
type recordedFeed struct {
	changes                     []*pb.Change
	resolved                    uint64
	maxEventLag, maxResolvedLag time.Duration
	failure                     *pb.Error
	isStalled                   bool
	resume                      func()
}

func (scenario *scenario) recordFeed(gateway *machine, user string, request *pb.WatchRequest) *recordedFeed {
	recorded := new(recordedFeed)
	getLag := func(timestamp uint64) time.Duration {
		return scenario.world.GetWallTime().Sub(hlc.Timestamp(timestamp).ToTime())
	}
	send := func(sent feed.Response, done func()) {
		response := sent.Trailer
		require.NoError(scenario.t, response.UnmarshalVT(slices.Concat(sent.EncodedChanges...)))
		for _, change := range response.Changes {
			require.Greater(scenario.t, change.Timestamp, recorded.resolved)
			recorded.changes, recorded.maxEventLag = append(recorded.changes, change), max(recorded.maxEventLag, getLag(change.Timestamp))
		}
		if response.ResolvedTimestamp != 0 && recorded.resolved != 0 {
			recorded.maxResolvedLag = max(recorded.maxResolvedLag, getLag(recorded.resolved))
		}
		recorded.resolved, recorded.resume = max(recorded.resolved, response.ResolvedTimestamp), func() { gateway.process.Post(done) }
		if !recorded.isStalled {
			done()
		}
	}
	gateway.process.Post(func() {
		gateway.node.Feeds.StartFeed(user, request, feed.Consumer{Send: send, OnEnd: func(failure *pb.Error) { recorded.failure = failure }})
	})
	scenario.waitForFeed(recorded, 1)
	return recorded
}

func (scenario *scenario) waitForFeed(recorded *recordedFeed, timestamp uint64) {
	require.True(scenario.t, scenario.runUntil(func() bool { return recorded.resolved >= timestamp || recorded.failure != nil }, time.Minute))
}

func (scenario *scenario) getLastCommit() uint64 {
	return scenario.history.acknowledged[len(scenario.history.acknowledged)-1].Commit
}

func watchAllKeys() *pb.WatchRequest { return &pb.WatchRequest{Span: pb.NewSpan(keyspan.Span{})} }

func configureFeeds(history time.Duration) func(*parameters) {
	return func(parameters *parameters) {
		parameters.shardCount, parameters.budgets.FeedBytes = 2, 64<<10
		parameters.historyDuration, parameters.erasureDeadline = history, history+8*time.Second
	}
}

func TestFeedLagsMeetTheirTargets(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		busy := scenario.recordFeed(scenario.machines[0], "", watchAllKeys())
		idle := scenario.recordFeed(scenario.machines[1], "", &pb.WatchRequest{Span: makeKeySpan(scenario.keyCount-2, scenario.keyCount-1)})
		for range 100 {
			scenario.putKey(1, 1)
			scenario.runFor(37 * time.Millisecond)
		}
		scenario.runFor(5 * time.Second)
		require.Len(t, busy.changes, 100)
		require.Less(t, busy.maxEventLag, 100*time.Millisecond)
		require.Greater(t, min(busy.resolved, idle.resolved), scenario.getLastCommit())
		require.Less(t, max(busy.maxResolvedLag, idle.maxResolvedLag), time.Second)
	})
}

func TestFeedResolvesNoTimestampAboveAPreparedWrite(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		blocked := scenario.recordFeed(scenario.machines[0], "", &pb.WatchRequest{Span: makeKeySpan(1, 2)})
		other := scenario.recordFeed(scenario.machines[0], "", &pb.WatchRequest{Span: makeKeySpan(2, 3)})
		scenario.leavePreparedWrite()
		scenario.putKey(2, 1)
		commit := scenario.getLastCommit()
		scenario.runFor(3 * time.Second)
		require.Less(t, blocked.resolved, commit)
		require.Greater(t, other.resolved, commit)
		scenario.world.SetFilter(nil)
		scenario.waitForFeed(blocked, commit)
		require.Nil(t, blocked.failure)
	})
}

func TestStalledConsumerDelaysNoErasureAndFailsBelowTheThreshold(t *testing.T) {
	runScenario(t, configureFeeds(time.Second), func(scenario *scenario) {
		scenario.putKey(1, 1)
		stalled := scenario.recordFeed(scenario.machines[0], "", watchAllKeys())
		stalled.isStalled = true
		scenario.runFor(3 * time.Second)
		require.Nil(t, scenario.tryWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{makeKeySpan(1, 2)}}))
		commit := scenario.getLastCommit()
		require.True(t, scenario.waitUntil(func() bool { return uint64(scenario.observed.erasedThrough) > commit }, time.Minute))
		stalled.isStalled = false
		stalled.resume()
		scenario.waitForFeed(stalled, commit)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, stalled.failure.GetCode())
	})
}

func TestStalledConsumersHaveBoundedMemoryAndDelayNoOther(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		const valueBytes, putCount = 4 << 10, 100
		gateway := scenario.machines[0]
		fast := scenario.recordFeed(gateway, "", watchAllKeys())
		for range 40 {
			scenario.recordFeed(gateway, "", watchAllKeys()).isStalled = true
		}
		for index := range putCount {
			write := scenario.makePut(1)
			write.Mutations[0].Value = append(write.Mutations[0].Value, make([]byte, valueBytes)...)[:valueBytes]
			require.Nil(t, scenario.tryWrite(write))
			scenario.runFor(50 * time.Millisecond)
			require.Less(t, gateway.node.Feeds.GetStats().BufferedBytes, 2*int(scenario.budgets.FeedBytes), "put %d", index)
		}
		scenario.waitForFeed(fast, scenario.getLastCommit())
		require.Len(t, fast.changes, putCount)
		require.Less(t, fast.maxEventLag, 300*time.Millisecond)
		require.Positive(t, gateway.node.Feeds.GetStats().EvictedCount)
	})
}

func TestFeedRefusesTheTimestampOfAnotherCluster(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		request := watchAllKeys()
		request.ClusterId = 1
		require.Equal(t, pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, scenario.recordFeed(scenario.machines[0], "", request).failure.GetCode())
	})
}

func TestFeedHasNoChangeThatFollowsARevocation(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		tenant := scenario.newUserClient().user
		var feeds []*recordedFeed
		for _, gateway := range scenario.machines {
			feeds = append(feeds, scenario.recordFeed(gateway, tenant.name, &pb.WatchRequest{Span: makeKeySpan(1, 2)}))
			require.Nil(t, feeds[len(feeds)-1].failure)
		}
		require.Nil(t, scenario.runOnGate(scenario.machines[0], tenant.revokeRole))
		scenario.putKey(1, 1)
		for _, revoked := range feeds {
			scenario.waitForFeed(revoked, scenario.getLastCommit())
			require.Equal(t, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, revoked.failure.GetCode())
			require.Empty(t, revoked.changes)
		}
	})
}

func TestFeedFromBeforeARestoreFailsEvenUnderAHold(t *testing.T) {
	source := startSource(t)
	held := source.holdRow()
	source.putRow()
	base := source.createBackup()
	target := source.startTarget().restoreBackup(base, false)
	recorded := target.recordFeed(target.machines[0], "", &pb.WatchRequest{Span: held.Span, FromTimestamp: held.Timestamp})
	target.waitForFeed(recorded, base)
	require.Equal(t, pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, recorded.failure.GetCode())
}

func TestOnlyTheSmallerSideOfAPartitionEndsItsFeeds(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		voters := scenario.listVoters()
		isolated, connected := scenario.recordFeed(voters[0], "", watchAllKeys()), scenario.recordFeed(voters[2], "", watchAllKeys())
		scenario.isolateMachines(voters[:2]...)
		scenario.runFor(time.Second)
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, isolated.failure.GetCode())
		resumed, startTime := watchAllKeys(), scenario.getTime()
		resumed.FromTimestamp = isolated.resolved
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, scenario.recordFeed(voters[1], "", resumed).failure.GetCode())
		require.Less(t, scenario.getTime()-startTime, 100*time.Millisecond)
		scenario.runFor(10 * time.Second)
		scenario.waitForFeed(connected, uint64(hlc.FromTime(scenario.world.GetWallTime())))
		require.Nil(t, connected.failure)
		require.Less(t, connected.maxResolvedLag, 3*time.Second)
	})
}

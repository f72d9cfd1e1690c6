package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// requireReadsAtOrAboveFeedStart starts a feed of span, and makes a latest scan of it as soon as the start is resolved.
func (scenario *scenario) requireReadsAtOrAboveFeedStart(span *pb.Span) {
	gateways := scenario.listRunning()
	recorded := scenario.recordFeed(gateways[0], "", &pb.WatchRequest{Span: span})
	require.Nil(scenario.t, recorded.failure)
	start := recorded.resolved
	response := scenario.serveOnGateway(gateways[1], &pb.Request{Scan: &pb.ScanRequest{Span: span}})
	require.Nil(scenario.t, response.Error)
	require.GreaterOrEqual(scenario.t, response.Scan.ReadTimestamp, start)
}

func TestLatestScanIsNotBelowTheStartOfAnEarlierFeed(t *testing.T) {
	t.Parallel()
	spans := map[string]*pb.Span{"one shard": makeKeySpan(1, 2), "two shards": makeKeySpan(1, 9)}
	activities := map[string]func(*scenario){
		"idle": func(*scenario) {},
		"with writes in progress": func(scenario *scenario) {
			for index := range 200 {
				write := scenario.makePut(1)
				if index%2 == 0 {
					write.Mutations = append(write.Mutations, &pb.Mutation{Key: makeKey(8), Value: scenario.drawValue()})
				}
				scenario.world.Schedule(time.Duration(index)*200*time.Microsecond, func() {
					scenario.newClient(true, servingTimeout).runWrite(write, cutoffFromClient, func(*pb.Error) {})
				})
			}
			scenario.runFor(10 * time.Millisecond)
		},
	}
	for spanName, span := range spans {
		for activityName, startActivity := range activities {
			t.Run(spanName+" "+activityName, func(t *testing.T) {
				runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
					startActivity(scenario)
					scenario.requireReadsAtOrAboveFeedStart(span)
				})
			})
		}
	}
}

func TestFeedStartsBesideAnUndecidedWriteAndAShardWithoutAQuorum(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		scenario.leavePreparedWrite()
		require.Nil(t, scenario.recordFeed(scenario.machines[0], "", &pb.WatchRequest{Span: makeKeySpan(1, 2)}).failure)
		scenario.requireReadsAtOrAboveFeedStart(makeKeySpan(2, 3))
	})
}

func TestFeedWhoseStartCannotBeCommittedFailsRetryably(t *testing.T) {
	runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
		scenario.dropShardMessages(firstShard + 1)
		recorded := scenario.recordFeed(scenario.machines[0], "", watchAllKeys())
		require.Equal(t, pb.ErrorCode_ERROR_CODE_UNAVAILABLE, recorded.failure.GetCode())
		require.Zero(t, recorded.resolved)
		scenario.world.SetFilter(nil)
		scenario.runFor(5 * time.Second)
		scenario.requireReadsAtOrAboveFeedStart(watchAllKeys().Span)
	})
}

func TestFeedStartIsCommittedDespiteFaults(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario){
		"full disks": func(scenario *scenario) {
			for _, machine := range scenario.machines {
				scenario.setFreeDiskPercent(machine, belowReservePercent)
			}
			scenario.runFor(time.Second)
		},
		"shard ahead of the clocks": func(scenario *scenario) { scenario.moveShardAhead(scenario.listVoters()[0], 1, 3*time.Second) },
		"merge":                     func(scenario *scenario) { scenario.offerMerge() },
		"split": func(scenario *scenario) {
			scenario.splitFirstShard(scenario.listVoters()[0], func(*pb.Error) {})
		},
		"crash of a leader": func(scenario *scenario) { scenario.listVoters()[0].kill(forever) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureFeeds(time.Minute), func(scenario *scenario) {
				injectFault(scenario)
				for range 10 {
					scenario.requireReadsAtOrAboveFeedStart(watchAllKeys().Span)
					scenario.requireReadsAtOrAboveFeedStart(makeKeySpan(8, 9))
				}
			})
		})
	}
}

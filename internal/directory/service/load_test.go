package service

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/directory/directorypb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

const fleetNodeCount, fleetShardCount = 900, 9000

// routeStore implements only GetRoute.
type routeStore struct{ Store }

func (routeStore) GetRoute(id identity.ShardID) *pb.Route {
	return &pb.Route{Shard: &pb.ShardDescriptor{Id: uint64(id)}}
}

// newFleetService returns a service without rows, which has the records and leaders of a large fleet.
func newFleetService(process *simenv.Process) *Service {
	clock := hlc.NewClock(process, time.Second)
	transport := process.NewTransport(1, "", clock)
	service := newService(Options{
		Loop: process, Executor: process, Clock: clock, Store: routeStore{}, Logger: slog.New(slog.DiscardHandler),
		RepairDelay: 5 * time.Minute, FanOut: 8, MaxPageCost: 2048, Stats: &Stats{}, GetSplitBytes: func() uint64 { return 1 << 30 },
		PublishAddress: func(node *directorypb.NodeRecord) { transport.SetAddress(identity.NodeID(node.Id), node.Address) },
	}, 1)
	service.id = 1
	for _, record := range makeFleetRecords() {
		service.applyRecord(record)
		if shard := record.Shard; shard != nil {
			hint := &directorypb.LeaderHint{ShardId: shard.Id, NodeId: uint32(shard.Replicas[0].GetNode()), Term: 2}
			service.hints.Put(shard.GetShardID(), shard.Id, hint)
		}
	}
	return service
}

func makeFleetRecords() (records []*directorypb.Record) {
	for id := range uint32(fleetNodeCount) {
		records = append(records, &directorypb.Record{Node: &directorypb.NodeRecord{Id: id + 1, Token: fmt.Sprint("token-", id)}})
	}
	for id := range uint64(fleetShardCount) {
		shard := &pb.ShardDescriptor{Id: id + 1, Generation: 1, Start: fmt.Appendf(nil, "%024d", id), End: fmt.Appendf(nil, "%024d", id+1)}
		for offset := range uint64(5) {
			node := identity.NodeID((id+offset)%fleetNodeCount + 1)
			shard.Replicas = append(shard.Replicas, &pb.ReplicaDescriptor{Id: uint64(identity.MakeReplicaID(uint32(offset+1), node))})
		}
		records = append(records, &directorypb.Record{Shard: shard})
	}
	for index, record := range records {
		record.Sequence = uint64(index + 1)
	}
	return records
}

func makeFleetReport(node identity.NodeID) *directorypb.Report {
	return &directorypb.Report{Summary: &directorypb.NodeSummary{NodeId: uint32(node)}, RecordSequence: fleetNodeCount + fleetShardCount}
}

func TestNewServiceSkipsTheHintsThatNodesHave(t *testing.T) {
	world := simenv.NewWorld(1)
	service := newFleetService(world.StartProcess())
	service.id = 2
	for hint := range service.hints.ListFrom(0) {
		hint.AnnouncedServiceId, hint.AnnouncedSequence = 1, hint.ShardId
	}
	fetchHints := func(serviceID, hintSequence uint64) (hintCount, totalCost int) {
		report := makeFleetReport(1)
		report.ServiceId, report.HintSequence = serviceID, hintSequence
		for hasMore := true; hasMore; {
			feed, cost := service.makeFeed(report, costPerSecond/fleetNodeCount)
			hintCount, totalCost, hasMore = hintCount+len(feed.Hints), totalCost+FeedCost+cost, feed.HasMore
			report.PreviousServiceId, report.PreviousHintSequence = serviceID, hintSequence
			report.ServiceId, report.HintSequence = feed.ServiceId, feed.HintSequence
		}
		t.Logf("%d hints for each node take %v of the budget", hintCount, getCostDuration(totalCost*fleetNodeCount))
		return hintCount, totalCost
	}
	const ownCount = fleetShardCount / fleetNodeCount
	hintCount, fullCost := fetchHints(0, 0)
	require.Equal(t, fleetShardCount, hintCount, "a restarted node needs all")
	hintCount, _ = fetchHints(1, fleetShardCount-7)
	require.Equal(t, ownCount+7, hintCount)
	hintCount, cost := fetchHints(1, fleetShardCount)
	require.Equal(t, ownCount, hintCount)
	require.Less(t, cost, fullCost/10)
}

// After a restart of all nodes, the service sends every node every leader. On a saturated machine its timers run late.
func TestFeedsKeepTheirRateOnALateLoop(t *testing.T) {
	world := simenv.NewWorld(1)
	process := world.StartProcess()
	process.SetCycleLatency(simenv.Latency{Min: 10 * time.Millisecond, Max: 50 * time.Millisecond})
	service := newFleetService(process)
	var longestWait time.Duration
	var syncedCount int
	feedCounts := map[time.Duration]int{}
	var sendReport func(*directorypb.Report)
	sendReport = func(report *directorypb.Report) {
		startTime := world.GetMonotonicTime()
		process.Post(func() {
			service.handleReport(report, func(response *directorypb.ServiceResponse) {
				longestWait = max(longestWait, world.GetMonotonicTime()-startTime)
				feedCounts[world.GetMonotonicTime()]++
				report.ServiceId, report.HintSequence = response.Feed.ServiceId, response.Feed.HintSequence
				if response.Feed.HasMore {
					sendReport(report)
				} else {
					syncedCount++
				}
			})
		})
	}
	for _, node := range service.catalog.GetNodeIDs() {
		sendReport(makeFleetReport(node))
	}
	world.RunUntil(func() bool { return syncedCount == fleetNodeCount }, time.Minute)
	t.Logf("every node has every leader after %v; longest wait %v", world.GetMonotonicTime(), longestWait)
	require.Equal(t, fleetNodeCount, syncedCount)
	require.Less(t, longestWait, routing.AttemptTimeout*2/3)
	for cycleTime, feedCount := range feedCounts {
		require.Less(t, feedCount, 100, "feeds in the cycle at %v", cycleTime)
	}
}

func TestPassOverAllShardsYieldsToTheLoop(t *testing.T) {
	world := simenv.NewWorld(1)
	process := world.StartProcess()
	planning, executor := newFleetService(process), &countingExecutor{}
	planning.options.Executor = executor
	planning.mover.startPlan(0)
	require.Zero(t, executor.taskCount)
	world.RunFor(time.Second)
	require.Equal(t, 1, executor.taskCount)

	loading := newService(planning.options, 1)
	loading.initialize(makeFleetRecords())
	require.Len(t, slices.Collect(loading.catalog.SnapshotRecords()), shardsPerStep)
	loading.Stop()
	world.RunFor(time.Second)
	require.Len(t, slices.Collect(loading.catalog.SnapshotRecords()), shardsPerStep)
}

// countingExecutor keeps the planner, which does not run on the loop, out of a benchmark.
type countingExecutor struct {
	env.Executor
	taskCount int
}

func (executor *countingExecutor) Submit(env.TaskClass, func()) { executor.taskCount++ }

// BenchmarkServiceStep times the service's longest callbacks on the loop.
func BenchmarkServiceStep(b *testing.B) {
	service := newFleetService(simenv.NewWorld(1).StartProcess())
	service.options.Executor = &countingExecutor{}
	for _, node := range service.catalog.GetNodeIDs() {
		service.nodes[node].summary = makeFleetReport(node).Summary
	}
	records := makeFleetRecords()
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"load records", func() { newService(service.options, 1).initialize(records) }},
		{"tick with a plan", func() {
			service.computeClusterLoad()
			service.finishDecommissions()
			service.mover.startPlan(0)
		}},
		{"feeds of one cycle", func() {
			for cost := 0; cost < maxBurstCost+int(maxCreditTime.Seconds()*costPerSecond); {
				feed, pageCost := service.makeFeed(makeFleetReport(1), maxBurstCost)
				_, _ = feed.MarshalVT()
				cost += FeedCost + pageCost
			}
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			for b.Loop() {
				step.run()
			}
		})
	}
}

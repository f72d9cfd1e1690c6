package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/tuple"
)

// modelNode serves each KiB of a request in serviceTime on its only core, and then waits for commitDelay.
type modelNode struct {
	*simenv.Process
	world                    *simenv.World
	controller               *Controller
	serviceTime, commitDelay time.Duration
	// No request for stalledKey is ever answered.
	stalledKey string
	sources    [16]Source
}

func newModelNode(serviceTime, commitDelay time.Duration) *modelNode {
	node := &modelNode{world: simenv.NewWorld(1), serviceTime: serviceTime, commitDelay: commitDelay, stalledKey: string(tuple.MustPack("stalled", "channel", 1))}
	node.Process = node.world.StartProcess()
	node.controller = New(Options{Loop: node.Process, MaxQueuedBytes: 32 << 20, GetBusyTime: node.GetBusyTime})
	for index := range node.sources {
		node.sources[index].ID = uint64(index)
	}
	return node
}

// tenantLoad has the outcomes of one tenant's requests.
type tenantLoad struct {
	latencies    []time.Duration
	refusedCount int
}

func (load *tenantLoad) getP99() time.Duration {
	slices.Sort(load.latencies)
	return load.latencies[len(load.latencies)*99/100]
}

func (node *modelNode) sendRequest(sourceIndex int, request *pb.Request, load *tenantLoad) {
	startTime, byteCount := node.GetMonotonicTime(), GetRequestBytes(request.SizeVT(), 0)
	node.controller.Serve(&node.sources[sourceIndex], request, byteCount, func(response *pb.Response) {
		if response.Error != nil {
			load.refusedCount++
		} else {
			load.latencies = append(load.latencies, node.GetMonotonicTime()-startTime)
		}
	}, func(request *pb.Request, respond func(*pb.Response)) {
		if string(GetKey(request)) != node.stalledKey {
			node.world.Schedule(node.ConsumeCPU(node.serviceTime*time.Duration(byteCount>>10))+node.commitDelay, func() { respond(&pb.Response{}) })
		}
	})
}

// offerLoad sends rate requests per second for duration, whether or not the earlier ones are answered.
func (node *modelNode) offerLoad(sourceIndex, rate int, duration time.Duration, makeRequest func() *pb.Request) *tenantLoad {
	load := &tenantLoad{}
	for millisecond := range int(duration.Milliseconds()) {
		node.world.Schedule(time.Duration(millisecond)*time.Millisecond, func() {
			node.Post(func() {
				for range rate*(millisecond+1)/1000 - rate*millisecond/1000 {
					node.sendRequest(sourceIndex, makeRequest(), load)
				}
			})
		})
	}
	return load
}

func makePuts(tenant string, valueBytes int) func() *pb.Request {
	mutations := []*pb.Mutation{{Key: tuple.MustPack(tenant, "channel", 1), Value: make([]byte, valueBytes)}}
	return func() *pb.Request { return &pb.Request{Direct: true, Write: &pb.WriteRequest{Mutations: mutations}} }
}

func makePurges(tenant string) func() *pb.Request {
	spans := []*pb.Span{{Start: tuple.MustPack(tenant)}}
	return func() *pb.Request { return &pb.Request{Direct: true, Write: &pb.WriteRequest{RangeDeletes: spans}} }
}

func makeCutoff() *pb.Request { return &pb.Request{GetTimestamp: &pb.GetTimestampRequest{}} }

const modelRate, modelServiceTime = 10_000, time.Second / modelRate

func TestOverloadSlowsOnlyTheTenantThatCausesIt(t *testing.T) {
	const duration = 6 * time.Second
	node := newModelNode(modelServiceTime, 5*time.Millisecond)
	heavy := node.offerLoad(0, 5*modelRate, duration, makePuts("heavy", 0))
	node.controller.options.EstimateBaseDelay = func() time.Duration { return node.ConsumeCPU(0) }
	node.world.RunFor(time.Second)
	light := map[string]*tenantLoad{
		"same connection":  node.offerLoad(0, 500, duration-time.Second, makePuts("light", 0)),
		"other connection": node.offerLoad(1, 500, duration-time.Second, makePuts("heavy", 0)),
		"purges":           node.offerLoad(0, 50, duration-time.Second, makePurges("heavy")),
		"cutoffs":          node.offerLoad(0, 50, duration-time.Second, makeCutoff),
	}
	node.world.RunFor(duration - time.Second)
	require.Greater(t, len(heavy.latencies)+1100*5, modelRate*6*95/100)
	require.Positive(t, heavy.refusedCount)
	require.Positive(t, node.controller.GetCredit(&node.sources[0]))
	require.Zero(t, node.controller.GetCredit(&node.sources[1]))
	node.world.RunFor(time.Second)
	for name, load := range light {
		require.Zero(t, load.refusedCount, name)
		require.Less(t, load.getP99(), 2*targetDelay, name)
	}
	require.Zero(t, node.controller.GetStats().CreditCount)
	require.Equal(t, 5*modelRate*6, len(heavy.latencies)+heavy.refusedCount)
}

func TestSlowDisksDoNotLowerTheThroughput(t *testing.T) {
	const commitDelay = 150 * time.Millisecond
	node := newModelNode(modelServiceTime/10, commitDelay)
	first := node.offerLoad(0, 5*modelRate, time.Second, makePuts("tenant", 0))
	node.world.RunFor(time.Second)
	later := node.offerLoad(0, 5*modelRate, 3*time.Second, makePuts("tenant", 0))
	node.world.RunFor(4 * time.Second)
	require.Zero(t, first.refusedCount+later.refusedCount)
	require.Less(t, later.getP99(), commitDelay*11/10)
}

// Another program leaves no core idle, and the node's own work alone would take 40% of one.
func TestLongRoundTripsDoNotLowerTheThroughputOfASaturatedNode(t *testing.T) {
	const commitDelay = 100 * time.Millisecond
	node := newModelNode(modelServiceTime*4/10, commitDelay)
	node.controller.options.LacksCores = func() bool { return true }
	node.controller.options.EstimateBaseDelay = func() time.Duration { return commitDelay }
	node.world.RunFor(time.Second)
	var loads []*tenantLoad
	for _, duration := range []time.Duration{2 * time.Second, 3 * time.Second} { // The first lets the windows grow.
		loads = []*tenantLoad{
			node.offerLoad(0, modelRate, duration, makePuts("tenant", 0)),
			node.offerLoad(0, 500, duration, func() *pb.Request { return &pb.Request{Direct: true, Scan: &pb.ScanRequest{}} }),
		}
		node.world.RunFor(duration)
	}
	node.world.RunFor(time.Second)
	for _, load := range loads {
		require.Zero(t, load.refusedCount)
		require.Less(t, load.getP99(), commitDelay*11/10)
	}
}

func TestFivefoldBurstWithinTheCapacityDoesNotQueue(t *testing.T) {
	node := newModelNode(modelServiceTime/3, 20*time.Millisecond)
	node.offerLoad(0, 5000, 2*time.Second, makePuts("tenant", 0))
	node.world.RunFor(2 * time.Second)
	node.offerLoad(0, 25_000, 3*time.Second, makePuts("tenant", 0))
	node.world.RunFor(4 * time.Second)
	require.Zero(t, node.controller.GetStats().Small.QueuedCount)
}

func TestStalledRequestsDoNotCloseTheWindowOfASaturatedNode(t *testing.T) {
	node := newModelNode(modelServiceTime, 5*time.Millisecond)
	node.controller.options.LacksCores = func() bool { return true }
	node.offerLoad(0, 1000, 5*time.Second, makePuts("stalled", 0))
	other := node.offerLoad(0, 2*modelRate, 5*time.Second, makePuts("other", 0))
	node.world.RunFor(5 * time.Second)
	require.Greater(t, len(other.latencies), 5*modelRate*85/100)
}

func TestLargeWritesTakeTurnsAndLeaveSmallOnesTheirWindow(t *testing.T) {
	const valueBytes, valueTime = 4 << 20, 4096 * modelServiceTime / 20
	node := newModelNode(modelServiceTime/20, time.Millisecond)
	small := node.offerLoad(0, 1000, 4*time.Second, makePuts("small", 0))
	node.world.RunFor(100 * time.Millisecond)
	node.offerLoad(0, 200, time.Second, makePuts("heavy", valueBytes))
	light := node.offerLoad(0, 5, 3*time.Second, makePuts("light", 100<<10))
	node.world.RunFor(10 * time.Second)
	require.Less(t, small.getP99(), 2*valueTime)
	require.Less(t, light.getP99(), 4*valueTime)
}

func TestRequestExpiresInTheQueueOnlyAfterItsTimeout(t *testing.T) {
	node := newModelNode(modelServiceTime, 0)
	var backlog, expired, unexpired tenantLoad
	node.Post(func() {
		for range 3000 {
			node.sendRequest(0, makePuts("tenant", 0)(), &backlog)
		}
		for load, timeout := range map[*tenantLoad]time.Duration{&expired: 50 * time.Millisecond, &unexpired: time.Second} {
			request := makePuts("tenant", 0)()
			request.SetTimeout(timeout)
			node.sendRequest(0, request, load)
		}
	})
	node.world.RunFor(2 * time.Second)
	require.Len(t, backlog.latencies, 3000)
	require.Len(t, unexpired.latencies, 1)
	require.Equal(t, tenantLoad{refusedCount: 1}, expired)
}

// Each request waits for another of the same node, as one that a node forwards to itself does.
func TestForwardedRequestsLeaveTheWindowToTheirAttempts(t *testing.T) {
	node := newModelNode(modelServiceTime, 0)
	var attempts tenantLoad
	node.Post(func() {
		for range 5000 {
			node.controller.Serve(&node.sources[0], &pb.Request{Get: &pb.GetRequest{}}, RequestOverheadBytes, nil, func(*pb.Request, func(*pb.Response)) {
				node.Post(func() { node.sendRequest(1, makePuts("tenant", 0)(), &attempts) })
			})
		}
	})
	node.world.RunFor(5000 * modelServiceTime * 11 / 10)
	require.Len(t, attempts.latencies, 5000)
}

func TestOneSlowPrefixOrShardLeavesSlotsForOthers(t *testing.T) {
	shares := Shares{Limit: 300}
	fillSlots := func(shardID uint64, getTenant func(index int) int) (slots []Slot) {
		for index := range shares.Limit {
			if slot, isAcquired := shares.TryAcquire(tuple.MustPack(getTenant(index), "counter", index), shardID, 1); isAcquired {
				slots = append(slots, slot)
			}
		}
		return slots
	}
	slowKey := fillSlots(1, func(int) int { return -1 })
	require.Len(t, slowKey, 100)
	neighbors := fillSlots(1, func(index int) int { return index })
	require.Len(t, neighbors, 50)
	otherShard := fillSlots(2, func(index int) int { return index })
	require.Len(t, otherShard, 75)
	for _, slot := range slices.Concat(slowKey, neighbors, otherShard) {
		shares.Release(slot)
	}
	require.Empty(t, shares.prefixCounts)
	require.Empty(t, shares.shardCounts)
}

func TestRequestWithoutABacklogAllocatesNothing(t *testing.T) {
	controller, request := newModelNode(0, 0).controller, makePuts("tenant", 200)()
	require.Zero(t, testing.AllocsPerRun(10, func() {
		for range 10 * maxAllowance {
			var ticket Ticket
			if !controller.TryStart(&ticket, request, RequestOverheadBytes) {
				t.FailNow()
			}
			controller.FinishRequest(ticket)
		}
	}))
}

func BenchmarkRequestWithoutABacklog(b *testing.B) {
	controller, request := newModelNode(0, 0).controller, makePuts("tenant", 200)()
	var ticket Ticket
	for b.Loop() {
		controller.TryStart(&ticket, request, RequestOverheadBytes)
		controller.FinishRequest(ticket)
	}
}

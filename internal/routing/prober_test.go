package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
)

// probedCluster has stalled attempts on node 1, which leads every shard.
type probedCluster struct {
	*Router
	world  *simenv.World
	routes []*pb.Route
	// leader and term are what the nodes answer, after their latencies.
	leader                     uint32
	term                       uint64
	latencies                  map[identity.NodeID]time.Duration
	probeCount, withdrawnCount int
	isLeaderBusy               bool
}

const probedShardCount, attemptsPerShard = 50, 10

func startProbedCluster(latencies map[identity.NodeID]time.Duration) *probedCluster {
	cluster := &probedCluster{world: simenv.NewWorld(1), leader: 1, term: 1, latencies: latencies}
	cluster.Router = NewRouter(RouterOptions{
		Loop: cluster.world, Random: cluster.world.NewRandom(), IsUp: func(identity.NodeID) bool { return true },
		SendProbe: func(probe *Probe, done func(*pb.Route, bool)) {
			cluster.probeCount++
			cluster.world.Schedule(max(latencies[probe.Node], time.Millisecond), func() {
				route := probe.Segment.Route
				if route.Term != cluster.term {
					route = &pb.Route{Shard: route.Shard, LeaderNodeId: cluster.leader, Term: cluster.term}
					cluster.routes[route.Shard.Id] = route
				}
				probe.IsLeaderBusy = cluster.isLeaderBusy
				done(route, true)
			})
		},
	})
	for id := range uint64(probedShardCount) {
		cluster.routes = append(cluster.routes, newRoute(id, 1, "", "", 1, 1))
		for range attemptsPerShard {
			cluster.BeginRequest(1)
			cluster.Watch(&Attempt{
				Node: 1, Route: cluster.routes[id], FindSegment: func() Segment { return Segment{Route: cluster.routes[id]} },
				Withdraw: func(*pb.Error) { cluster.withdrawnCount++ },
			})
		}
	}
	return cluster
}

func TestBusyLeaderGetsNoDuplicatesAndFewProbes(t *testing.T) {
	for _, latency := range []time.Duration{0, 400 * time.Millisecond, time.Hour} {
		cluster := startProbedCluster(map[identity.NodeID]time.Duration{1: latency, 2: latency, 3: latency, 4: latency, 5: latency})
		cluster.world.RunFor(10 * time.Second)
		require.Zero(t, cluster.withdrawnCount, latency)
		require.Less(t, cluster.probeCount, 120, latency)
	}
}

func TestBusyLeaderIsBypassedOnlyIfItsQueueCannotExplainTheDelay(t *testing.T) {
	for latency, expected := range map[time.Duration]bool{400 * time.Millisecond: false, time.Hour: true} {
		cluster := startProbedCluster(map[identity.NodeID]time.Duration{1: latency})
		cluster.isLeaderBusy = true
		require.Equal(t, expected, cluster.world.RunUntil(func() bool { return cluster.IsBypassed(1) }, AttemptTimeout), latency)
	}
}

func TestOneChangedLeaderCausesProbesOfEveryShard(t *testing.T) {
	cluster := startProbedCluster(map[identity.NodeID]time.Duration{1: time.Hour})
	cluster.world.RunFor(350 * time.Millisecond)
	require.Less(t, cluster.probeCount, 15)
	cluster.leader, cluster.term = 2, 2
	cluster.world.RunFor(80 * time.Millisecond)
	require.Equal(t, probedShardCount*attemptsPerShard, cluster.withdrawnCount)
}

func TestAttemptsStayInTheirCallerWhileNoNodeLeads(t *testing.T) {
	cluster := startProbedCluster(map[identity.NodeID]time.Duration{1: time.Hour})
	cluster.leader, cluster.term = 0, 2
	cluster.world.RunFor(2 * time.Second)
	require.False(t, cluster.IsBypassed(1))
	require.Zero(t, cluster.withdrawnCount)
}

func TestLeaderOfAnEarlierTermIsReachedThroughARelay(t *testing.T) {
	router := NewRouter(RouterOptions{IsUp: func(node identity.NodeID) bool { return node != 4 }})
	var retry Retry
	retry.RecordFailure(&pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: []*pb.Route{newRoute(2, 1, "", "", 4, 7)}})
	_, relayedLeader := router.SelectPath(&retry, newRoute(2, 1, "", "", 0, 8), 5)
	require.EqualValues(t, 4, relayedLeader)
}

func TestEarlierFaultOfANodeStartsNoBypass(t *testing.T) {
	var prober Prober
	connections, segment := NewRouter(RouterOptions{IsUp: func(identity.NodeID) bool { return true }}), Segment{Route: newRoute(1, 1, "", "", 1, 1)}
	for now := time.Second; now < time.Second+3*SweepInterval; now += SweepInterval {
		for _, probe := range prober.ReportStall(nil, 1, segment, connections, now, 0) {
			prober.FinishProbe(probe, segment.Route, probe.Node != 1, now)
		}
	}
	probes := prober.ReportStall(nil, 1, segment, connections, time.Minute, 0)
	require.Len(t, probes, 2)
	prober.FinishProbe(probes[1], segment.Route, true, time.Minute+time.Millisecond)
	require.False(t, prober.IsBypassed(1), "the follower has merely answered before the leader")
}

func TestAttemptLeavesItsForwarderWhenTheBypassEnds(t *testing.T) {
	cluster := startProbedCluster(map[identity.NodeID]time.Duration{1: 400 * time.Millisecond})
	require.True(t, cluster.world.RunUntil(func() bool { return cluster.IsBypassed(1) }, 2*time.Second))
	isWithdrawn := false
	cluster.Watch(&Attempt{
		Node: 2, Route: cluster.routes[0], FindSegment: func() Segment { return Segment{Route: cluster.routes[0]} },
		Withdraw: func(*pb.Error) { isWithdrawn = true },
	})
	cluster.world.RunFor(time.Second)
	require.False(t, isWithdrawn)
	for range probedShardCount * attemptsPerShard {
		cluster.EndRequest(1, true)
	}
	cluster.suspects[1].isBypassed = false
	clear(cluster.latencies)
	cluster.world.RunFor(time.Second)
	require.True(t, isWithdrawn)
}

func TestVoterThatIsDownCountsAsCutOffWithoutARequest(t *testing.T) {
	route := newRoute(1, 1, "", "", 1, 1)
	downNode := route.Shard.Replicas[1].GetNode()
	router := NewRouter(RouterOptions{NodeID: 99, IsUp: func(node identity.NodeID) bool { return node != downNode }})
	for _, replica := range route.Shard.Replicas {
		if replica.GetNode() != downNode {
			require.False(t, router.IsCutOffFrom(route))
			router.EndRequest(replica.GetNode(), false)
		}
	}
	require.True(t, router.IsCutOffFrom(route))
}

func TestOldFailuresDoNotCutAVoterOffFromLivePeers(t *testing.T) {
	route := newRoute(1, 1, "", "", 1, 1)
	router := NewRouter(RouterOptions{NodeID: route.Shard.Replicas[1].GetNode(), IsUp: func(identity.NodeID) bool { return true }})
	for _, replica := range route.Shard.Replicas {
		router.EndRequest(replica.GetNode(), false)
	}
	require.False(t, router.IsCutOffFrom(route))
}

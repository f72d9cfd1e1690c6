package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
)

// slowDown gives a node the fault that causes symptom, until repair is called.
func slowDown(world *simenv.World, nodes []*testNode, id identity.NodeID, symptom Restriction) (repair func()) {
	node := nodes[id]
	switch symptom {
	case RestrictionSlowDisk:
		node.syncDelay = 50 * time.Millisecond
		return func() { node.syncDelay = 0 }
	case RestrictionSlowNetwork:
		for peer := range nodes {
			world.SetLinkConditions(id, identity.NodeID(peer),
				simenv.Conditions{Latency: simenv.Latency{Min: 60 * time.Millisecond, Max: 61 * time.Millisecond}})
		}
		return world.Heal
	default:
		isRepaired := false
		var pause func()
		pause = func() {
			if !isRepaired {
				node.process.Pause()
				world.Schedule(200*time.Millisecond, node.process.Resume)
				world.Schedule(time.Second, pause)
			}
		}
		pause()
		return func() { isRepaired = true }
	}
}

func runSymptoms(t *testing.T, check func(t *testing.T, world *simenv.World, nodes []*testNode, symptom Restriction)) {
	for _, symptom := range signalSymptoms[:signalLoss] {
		t.Run(symptom.ListNames()[0], func(t *testing.T) {
			runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) { check(t, world, nodes, symptom) })
		})
	}
}

func TestTwoSlowNodesAreDegradedUntilTheyHaveStayedHealthy(t *testing.T) {
	runSymptoms(t, func(t *testing.T, world *simenv.World, nodes []*testNode, symptom Restriction) {
		for _, probation := range []time.Duration{Probation, 2 * Probation} {
			repairFirst, repairSecond := slowDown(world, nodes, 1, symptom), slowDown(world, nodes, 2, symptom)
			world.RunFor(4500 * time.Millisecond)
			for _, node := range nodes[1:] {
				for index, expected := range []Restriction{symptom, symptom, 0, 0, 0} {
					require.Equal(t, expected, node.GetRestrictions(identity.NodeID(index+1)), "node %d", index+1)
				}
			}
			repairFirst()
			repairSecond()
			world.RunFor(probation - time.Second)
			require.True(t, nodes[5].IsDegraded(1) && !nodes[5].CanLead(1))
			world.RunFor(5 * time.Second)
			require.True(t, nodes[5].ShouldLead(1) && nodes[5].ShouldLead(2))
		}
	})
}

func TestNoNodeIsDegradedIfMostAreSlow(t *testing.T) {
	for _, slowCount := range []identity.NodeID{3, 5} {
		runSymptoms(t, func(t *testing.T, world *simenv.World, nodes []*testNode, symptom Restriction) {
			for id := range slowCount {
				slowDown(world, nodes, id+1, symptom)
				world.RunFor(50 * time.Millisecond)
			}
			world.RunFor(20 * time.Second)
			for _, node := range nodes[1:] {
				require.Zero(t, node.GetStats().DemotionCount)
			}
		})
	}
}

func TestShortSlowdownDegradesNoNode(t *testing.T) {
	runSymptoms(t, func(t *testing.T, world *simenv.World, nodes []*testNode, symptom Restriction) {
		for range 5 {
			repair := slowDown(world, nodes, 1, symptom)
			world.RunFor(700 * time.Millisecond)
			repair()
			world.RunFor(5 * time.Second)
		}
		require.Zero(t, nodes[1].GetStats().DemotionCount)
	})
}

func TestDisksThatStallTogetherRestrictNoNode(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for range 300 {
			world.RunFor(10 * time.Millisecond)
			for _, node := range nodes[1:] {
				node.syncDelay += 10 * time.Millisecond
				require.Empty(t, node.events)
			}
		}
	})
}

func TestSilenceDoesNotOutrunARaisedTimeout(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[1:] {
			node.process.Pause()
			world.Schedule(time.Second, node.process.Resume)
		}
		world.RunFor(2 * time.Second)
		world.Partition([]identity.NodeID{1}, []identity.NodeID{2, 3, 4, 5})
		world.RunFor(4 * time.Second)
		require.Zero(t, nodes[1].GetStats().LiveCount)
	})
}

func TestOnlyARepeatedUnplannedFailureStartsAProbation(t *testing.T) {
	for _, failure := range []string{"pause", "crash", "drain"} {
		runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
			for count := range 2 {
				nodes[2].SetDraining(failure == "drain")
				world.RunFor(10 * time.Millisecond)
				nodes[2].process.Pause()
				world.RunFor(3 * time.Second)
				if failure == "pause" {
					nodes[2].process.Resume()
				} else {
					nodes[2].process.Kill()
					nodes[2] = startNode(world, 2, 5)
				}
				world.RunFor(time.Second)
				require.Equal(t, count == 0 || failure == "drain", nodes[1].ShouldLead(2), "%s %d", failure, count)
			}
			world.RunFor(Probation)
			require.True(t, nodes[1].ShouldLead(2))
		})
	}
}

func TestLoopDelayCountsOnlyWithoutOwnWork(t *testing.T) {
	for _, isWorking := range []bool{false, true} {
		runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
			if isWorking {
				nodes[1].process.ConsumeCPU(time.Minute)
				nodes[1].SetLoadSource(func() Load { return Load{Capacity: 1, LeaderReport: LeaderReport{Utilization: 1}} })
			}
			nodes[1].process.SetCycleLatency(simenv.Latency{Min: 30 * time.Millisecond, Max: 40 * time.Millisecond})
			world.RunFor(10 * time.Second)
			require.Equal(t, isWorking, nodes[2].ShouldLead(1))
		})
	}
}

func TestMildlySlowNodeIsSlowAfterSecondsAndIsNotDegraded(t *testing.T) {
	runSeeds(t, 9, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[1:5] {
			node.process.SetCycleLatency(simenv.Latency{Min: 5 * time.Millisecond, Max: 10 * time.Millisecond})
		}
		world.RunFor(3500 * time.Millisecond)
		require.True(t, nodes[9].ShouldLead(1))
		world.RunFor(3 * time.Second)
		for id := identity.NodeID(1); id <= 9; id++ {
			require.Equal(t, id < 5, nodes[9].IsSlow(id), "node %d", id)
			require.True(t, nodes[9].CanLead(id), "node %d", id)
		}
	})
}

func TestBusyNodeWaivesTheProbationOfARepeatedCrash(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		nodes[1].SetLoadSource(func() Load { return Load{Capacity: 1, LeaderReport: LeaderReport{Utilization: 1}} })
		nodes[1].process.ConsumeCPU(time.Minute)
		for range 2 {
			nodes[2].process.Kill()
			world.RunFor(3 * time.Second)
			nodes[2] = startNode(world, 2, 5)
			world.RunFor(time.Second)
		}
		require.True(t, nodes[1].ShouldLead(2))
		require.False(t, nodes[3].ShouldLead(2))
	})
}

func TestBackgroundSyncsBesideIdleDisksMakeNoNodeSlow(t *testing.T) {
	for requestRate, expected := range map[float64]bool{0: true, 100: false} {
		runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
			nodes[1].SetLoadSource(func() Load { return Load{LeaderCount: 2, RequestRate: requestRate, Capacity: 1} })
			nodes[1].syncDelay = 9 * time.Millisecond
			world.RunFor(10 * time.Second)
			require.Equal(t, expected, nodes[2].ShouldLead(1))
		})
	}
}

func TestIdleLeaderIsDegradedOnlyAfterALongTimeOrARequest(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, maxIdleSymptomTime} {
		runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
			load := Load{LeaderCount: 100, Capacity: 1}
			nodes[1].SetLoadSource(func() Load { return load })
			slowDown(world, nodes, 1, RestrictionSlowDisk)
			world.RunFor(10 * time.Second)
			require.True(t, nodes[2].CanLead(1) && nodes[2].IsSlow(1))
			if delay < maxIdleSymptomTime {
				load.RequestRate = 5
			}
			world.RunFor(delay)
			require.True(t, nodes[2].IsDegraded(1))
		})
	}
}

func TestFailureAfterAStallOfOtherNodesIsDetectedPromptly(t *testing.T) {
	for _, nodeCount := range []int{5, 15} {
		runSeeds(t, nodeCount, func(t *testing.T, world *simenv.World, nodes []*testNode) {
			for _, node := range nodes[1:4] {
				node.process.Pause()
				world.Schedule(time.Second, node.process.Resume)
			}
			world.RunFor(2 * time.Second)
			require.Greater(t, nodes[1].GetTimeout(), 3*Timeout)
			nodes[4].process.Pause()
			world.RunFor(400 * time.Millisecond)
			for _, node := range nodes[1:4] {
				require.False(t, node.IsLive(4))
			}
		})
	}
}

func TestFailureAfterOneStallOfAllNodesIsDetectedPromptly(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for _, node := range nodes[1:] {
			node.process.Pause()
			world.Schedule(3*time.Second, node.process.Resume)
		}
		world.RunFor(3*time.Second + maxPauseGap + 3*HeartbeatInterval)
		nodes[1].process.Pause()
		world.RunFor(400 * time.Millisecond)
		for _, node := range nodes[2:] {
			require.False(t, node.IsLive(1))
		}
	})
}

func TestRepeatedPausesOfTwoNodesAreEachDetectedPromptly(t *testing.T) {
	runSeeds(t, 5, func(t *testing.T, world *simenv.World, nodes []*testNode) {
		for round := range 10 {
			paused := []identity.NodeID{identity.NodeID(1 + 2*round%5), identity.NodeID(1 + (2*round+1)%5)}
			for _, id := range paused {
				nodes[id].process.Pause()
				world.Schedule(3*time.Second, nodes[id].process.Resume)
			}
			world.RunFor(400 * time.Millisecond)
			for _, node := range nodes[1:] {
				require.True(t, node.process.IsPaused() || !node.IsLive(paused[0]) && !node.IsLive(paused[1]), "round %d", round)
			}
			world.RunFor(5600 * time.Millisecond)
		}
	})
}

func TestHeartbeatOfTheLastReleaseHasNoUtilization(t *testing.T) {
	expected := LeaderReport{Utilization: 0.5, Slowness: 0.25, StolenShare: 0.125, Claim: 7, IsCatchingUp: true, IsStarved: true}
	encoded := heartbeat{report: healthReport{load: Load{LeaderReport: expected}}, unreachedNodes: []identity.NodeID{3}}.appendEncoded(nil)
	current, isValid := decodeHeartbeat(encoded)
	require.True(t, isValid)
	require.Equal(t, expected, current.report.load.LeaderReport)
	encoded[0] = 0
	previous, isValid := decodeHeartbeat(encoded[:len(encoded)-leaderReportBytes])
	require.True(t, isValid)
	require.Equal(t, LeaderReport{Utilization: -1}, previous.report.load.LeaderReport)
}

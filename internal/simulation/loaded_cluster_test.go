package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
)

// makeLoadedProfile takes 70% of the only core of each of five nodes: half for leading, and half for applying all writes.
func makeLoadedProfile(putInterval time.Duration) loadProfile {
	applyCost := putInterval * 35 / 100
	return loadProfile{
		clientCount: 4, shardCount: 30, keyCount: 90, putInterval: putInterval, requestCost: founderCount * applyCost, applyCost: applyCost,
		warmUpTime: 5 * time.Second,
	}
}

// A real request takes a tenth of the time of one in loadedProfile. coarseProfile runs faster, but has long queues without a fault.
var loadedProfile, coarseProfile = makeLoadedProfile(250 * time.Microsecond), makeLoadedProfile(time.Millisecond)

// warmUp ends with the refresh of all routes with which a Go client starts.
func (load *timedLoad) warmUp() {
	load.runFor(load.profile.warmUpTime)
	for _, client := range load.clients {
		for index := range load.keyCount {
			client.routes.Update(load.machines[0].node.Coordinator.FindRoute(makeKey(index), false))
		}
	}
}

func (load *timedLoad) listLeaderCounts() (counts []int) {
	for _, machine := range load.listRunning() {
		counts = append(counts, machine.countDataLeaderships())
	}
	return counts
}

func (load *timedLoad) requireNoDemotion() {
	for _, machine := range load.machines {
		require.Zero(load.t, machine.node.Liveness.GetStats().DemotionCount, "node %d", machine.id)
		require.False(load.t, machine.node.Liveness.IsSlow(machine.id), "node %d", machine.id)
	}
}

// measureRequestShare runs for duration, and returns the fraction of the requests that target received.
func (load *timedLoad) measureRequestShare(target *machine, duration time.Duration) float64 {
	for _, machine := range load.machines {
		machine.requestCount = 0
	}
	load.runFor(duration)
	totalCount := 0
	for _, machine := range load.machines {
		totalCount += machine.requestCount
	}
	share := float64(target.requestCount) / float64(totalCount)
	load.t.Logf("request share: %.4f; leaderships: %v", share, load.listLeaderCounts())
	return share
}

func TestLoadedRollingRestart(t *testing.T) {
	runLoadProfile(t, loadedProfile, func(load *timedLoad) {
		latencies := new([]time.Duration)
		load.latencies = latencies
		for _, target := range slices.Concat(load.machines, load.machines) {
			require.Nil(t, load.waitForCall(func(done func(*pb.Error)) {
				target.process.Post(func() { target.node.Directory.Drain(false, done) })
			}))
			load.runFor(10 * time.Millisecond)
			target.kill(500 * time.Millisecond)
			load.runFor(time.Second)
			load.requireNoDemotion()
		}
		load.measureFor(time.Second)()
		requireAtMost(t, "longest write", slices.Max(*latencies), 100*time.Millisecond)
	})
}

func TestLoadedClusterIsNormalSoonAfterTwoNodesReturn(t *testing.T) {
	for _, fault := range []string{"kill", "pause", "cut"} {
		t.Run(fault, func(t *testing.T) {
			runLoadProfile(t, loadedProfile, func(load *timedLoad) {
				normal, order := load.measureFor(3*time.Second), load.random.Perm(founderCount)
				repairFirst, repairSecond := nodeFailures[fault](load.machines[order[0]]), nodeFailures[fault](load.machines[order[1]])
				load.runFor(6 * time.Second)
				repairFirst()
				repairSecond()
				load.runFor(3 * time.Second)
				latencies := new([]time.Duration)
				load.latencies = latencies
				require.InDelta(t, 0.2, load.measureRequestShare(load.machines[order[0]], 2*time.Second), 0.08)
				load.measureFor(time.Second / 2)()
				requireAtMost(t, "p99", computeP99(*latencies), 2*computeP99(normal()))
				load.requireNoDemotion()
			})
		})
	}
}

func TestLoadedFailover(t *testing.T) {
	for _, test := range []struct {
		faults []string
		limit  time.Duration
	}{
		{[]string{"kill"}, 100}, {[]string{"pause"}, 500}, {[]string{"cut"}, 500},
		{[]string{"kill", "kill"}, 600}, {[]string{"kill", "pause"}, 600}, {[]string{"pause", "pause"}, 600},
	} {
		t.Run(fmt.Sprint(test.faults), func(t *testing.T) {
			runLoadProfile(t, loadedProfile, func(load *timedLoad) {
				order, before := load.random.Perm(founderCount), load.measureFor(100*time.Millisecond)
				for index, name := range test.faults {
					defer nodeFailures[name](load.machines[order[index]])()
				}
				during := load.measureFor(2 * time.Second)
				requireAtMost(t, "longest write", slices.Max(append(before(), during()...)), test.limit*time.Millisecond)
			})
		})
	}
}

func TestLoadedClientsLoseOneLink(t *testing.T) {
	runLoadProfile(t, loadedProfile, func(load *timedLoad) {
		target := drawElement(load.random, load.machines...)
		for _, client := range load.clients {
			client.pathDelays[target.id] = forever
			defer clear(client.pathDelays)
		}
		requireAtMost(t, "longest write", slices.Max(load.measureFor(4*time.Second)()), time.Second)
	})
}

// stopHalfOfTheTime pauses the process for 7 to 21 ms at a time, as a busy host does.
func (machine *machine) stopHalfOfTheTime() (repair func()) {
	return machine.stopRepeatedly(func() (stopTime, period time.Duration) {
		stopTime = 7*time.Millisecond + time.Duration(machine.cluster.random.Int64N(int64(14*time.Millisecond)))
		machine.process.DelayCPU(stopTime)
		return stopTime, 2 * stopTime
	})
}

func (machine *machine) losePackets(isInbound bool) (repair func()) {
	conditions := simenv.DefaultConditions
	conditions.RetransmitProbability = 0.03
	for _, peer := range machine.cluster.machines {
		from, to := machine.id, peer.id
		if isInbound {
			from, to = to, from
		}
		machine.cluster.world.SetLinkConditions(from, to, conditions)
	}
	return machine.cluster.world.Heal
}

func TestMildlySlowNodeServesNothingUntilItRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		profile    loadProfile
		startFault func(*machine) func()
	}{
		"loaded, half of the CPU": {coarseProfile, (*machine).stopHalfOfTheTime},
		"loaded, outbound loss":   {coarseProfile, func(target *machine) func() { return target.losePackets(false) }},
		"light, half of the CPU":  {lightProfile, (*machine).stopHalfOfTheTime},
		"light, inbound loss":     {lightProfile, func(target *machine) func() { return target.losePackets(true) }},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadProfile(t, test.profile, func(load *timedLoad) {
				target := drawElement(load.random, load.machines...)
				repair := test.startFault(target)
				load.runFor(10 * time.Second)
				for range 4 {
					require.Less(t, load.measureRequestShare(target, 5*time.Second), 0.01)
					require.True(t, target.node.Liveness.IsSlow(target.id))
				}
				repair()
				load.isStopped = true
				require.True(t, load.waitUntil(func() bool { return target.countDataLeaderships() > 0 }, 30*time.Second))
			})
		})
	}
}

func TestUnequalNodesLeadByCapacity(t *testing.T) {
	profile := lightProfile
	profile.shardCount, profile.keyCount, profile.capacities = 40, 80, []float64{8, 2, 2, 2, 2}
	runLoadProfile(t, profile, func(load *timedLoad) {
		load.runFor(10 * time.Second)
		require.InDelta(t, 0.5, load.measureRequestShare(load.machines[0], 5*time.Second), 0.1)
	})
}

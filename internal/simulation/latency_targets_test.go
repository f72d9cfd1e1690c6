package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

var timedSeedCount = flag.Uint64("timed-seeds", 3, "the number of seeds of each test of a latency limit")

// timedLoad sends puts to every shard at a fixed rate, with the Go client's backoffs, and records their latencies.
type timedLoad struct {
	*scenario
	profile loadProfile
	// pendingCounts holds the unfinished puts of each list of latencies.
	pendingCounts map[*[]time.Duration]int
	clients       []*client
	// latencies receives those of the puts that start while it is set.
	latencies *[]time.Duration
	isStopped bool
	// A script may set healthy and degraded to latencies whose p99 must be similar.
	healthy, degraded []time.Duration
	// allowedP99 is permitted even if it is not similar to that of healthy.
	allowedP99 time.Duration
}

// unhedgedP99 bounds the p99 of a cluster whose hedges hide no slow sync. With them, a healthy p99 varies from 8 to 15 ms.
const unhedgedP99 = 19 * time.Millisecond

// loadProfile configures a timedLoad. Each put takes applyCost of CPU time on every running node.
type loadProfile struct {
	clientCount, shardCount, keyCount   int
	putInterval, requestCost, applyCost time.Duration
	// warmUpTime lets the measured request rates converge.
	warmUpTime time.Duration
	capacities []float64
}

var lightProfile = loadProfile{clientCount: 1, shardCount: 10, keyCount: 10, putInterval: 4 * time.Millisecond}

func runTimedScenario(t *testing.T, clientCount int, script func(*timedLoad)) {
	profile := lightProfile
	profile.clientCount = clientCount
	runLoadProfile(t, profile, script)
}

func runLoadProfile(t *testing.T, profile loadProfile, script func(*timedLoad)) {
	t.Parallel()
	configure := func(parameters *parameters) {
		parameters.shardCount, parameters.keyCount, parameters.isBalancing = profile.shardCount, profile.keyCount, true
		parameters.requestCost, parameters.capacities = profile.requestCost, profile.capacities
	}
	for seed := range *timedSeedCount {
		t.Log("seed", seed)
		runScript(t, seed, configure, func(scenario *scenario) {
			load := &timedLoad{scenario: scenario, profile: profile, latencies: new([]time.Duration), pendingCounts: map[*[]time.Duration]int{}}
			for range profile.clientCount {
				client := scenario.newClient(true, 12*time.Second)
				client.backoffFactor, client.pathDelays = 1, map[identity.NodeID]time.Duration{}
				load.clients = append(load.clients, client)
			}
			require.True(t, scenario.waitUntil(func() bool {
				return !slices.ContainsFunc(scenario.machines, func(machine *machine) bool { return machine.countDataLeaderships() == 0 })
			}, 10*time.Second))
			load.sendPuts()
			if profile.warmUpTime > 0 {
				load.warmUp()
			}
			scenario.runFor(drawDuration(scenario.random, time.Second, 2*time.Second))
			script(load)
			load.isStopped = true
			if load.healthy != nil {
				requireAtMost(t, fmt.Sprint("p99 of seed ", seed), computeP99(load.degraded), max(computeP99(load.healthy)*3/2, load.allowedP99))
			}
		})
	}
}

func computeP99(latencies []time.Duration) time.Duration {
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func (load *timedLoad) sendPuts() {
	if load.isStopped {
		return
	}
	load.world.Schedule(drawInterval(load.random, load.profile.putInterval), load.sendPuts)
	for _, machine := range load.machines {
		if machine.process != nil && (!machine.process.IsPaused() || machine.process.IsBusy()) {
			machine.process.ConsumeCPU(load.profile.applyCost)
		}
	}
	latencies, startTime := load.latencies, load.getTime()
	load.pendingCounts[latencies]++
	put := load.makePut(load.random.IntN(load.keyCount))
	drawElement(load.random, load.clients...).runWrite(put, cutoffFromClient, func(failure *pb.Error) {
		require.Nil(load.t, failure)
		load.pendingCounts[latencies]--
		*latencies = append(*latencies, load.getTime()-startTime)
	})
}

// measureFor runs for duration. Its result waits for the puts that started meanwhile, and returns their latencies.
func (load *timedLoad) measureFor(duration time.Duration) (waitForLatencies func() []time.Duration) {
	latencies := new([]time.Duration)
	load.latencies = latencies
	load.runFor(duration)
	load.latencies = new([]time.Duration)
	return func() []time.Duration {
		require.True(load.t, load.runUntil(func() bool { return load.pendingCounts[latencies] == 0 }, time.Minute), load.failure)
		return *latencies
	}
}

func requireAtMost(t *testing.T, name string, actual, limit time.Duration) {
	t.Helper()
	t.Logf("%s: %v, limit %v", name, actual.Round(100*time.Microsecond), limit.Round(100*time.Microsecond))
	require.LessOrEqual(t, actual, limit, name)
}

func (machine *machine) countDataLeaderships() (count int) {
	for _, info := range machine.node.Store.ListReplicas() {
		if info.IsLeader && info.Descriptor.GetShardID() != identity.DirectoryShardID {
			count++
		}
	}
	return count
}

// requireSmallCost checks the latencies for 10 s after startFault.
func (load *timedLoad) requireSmallCost(startFault func()) {
	healthy := load.measureFor(3 * time.Second)
	startFault()
	early, late := load.measureFor(5*time.Second), load.measureFor(5*time.Second)
	requireAtMost(load.t, "longest write", max(slices.Max(early()), slices.Max(late())), time.Second)
	load.healthy, load.degraded = healthy(), late()
}

func TestDegradedNodesCostAlmostNothing(t *testing.T) {
	degradations := listDegradations()
	for index, first := range degradations {
		next := degradations[(index+1)%(len(degradations)-1)] // The last two differ only in their rate.
		for _, selected := range [][]degradation{{first}, {first, first}, {first, next}} {
			t.Run(fmt.Sprint(len(selected), " ", first.name, ", ", selected[len(selected)-1].name), func(t *testing.T) {
				runTimedScenario(t, 1, func(load *timedLoad) {
					order := load.random.Perm(founderCount)
					var repairs []func()
					// Hedges hide the slowest syncs only while followers are spare. Release 0.13.0 has a healthy p99 above 16 ms.
					load.allowedP99 = 16 * time.Millisecond * 3 / 2
					load.requireSmallCost(func() {
						for index, fault := range selected {
							repairs = append(repairs, fault.start(load.machines[order[index]]))
						}
					})
					observer := load.machines[order[founderCount-1]].node.Liveness
					for index, machineIndex := range order {
						machine, isFaulty := load.machines[machineIndex], index < len(selected)
						require.Equal(t, isFaulty, !observer.ShouldLead(machine.id), "node %d is demoted", machine.id)
						require.Equal(t, isFaulty, machine.countDataLeaderships() == 0, "node %d leads no shard", machine.id)
					}
					for _, repair := range repairs {
						repair()
					}
				})
			})
		}
	}
}

func TestClientGoesAroundItsFaultyPathToALeader(t *testing.T) {
	for _, delay := range []time.Duration{200 * time.Millisecond, forever} {
		t.Run(delay.String(), func(t *testing.T) {
			runTimedScenario(t, 1, func(load *timedLoad) {
				client, target := load.clients[0], drawElement(load.random, load.machines...)
				load.allowedP99 = unhedgedP99
				load.requireSmallCost(func() { client.pathDelays[target.id] = delay })
				require.True(t, client.IsBypassed(target.id))
				clear(client.pathDelays)
				require.True(t, load.waitUntil(func() bool { return !client.IsBypassed(target.id) }, 7*time.Second))
			})
		})
	}
}

var nodeFailures = map[string]func(*machine) (repair func()){
	"kill": func(target *machine) func() {
		target.kill(forever)
		return func() { target.scheduleStart(0) }
	},
	"pause": func(target *machine) func() { return injectLastingFault(target, FaultPause) },
	"cut":   func(target *machine) func() { return injectLastingFault(target, FaultIsolation) },
	"disk": func(target *machine) func() {
		target.process.SetStalled(env.TaskLog, true)
		return func() { target.process.SetStalled(env.TaskLog, false) }
	},
}

func TestFailedNodesDelayNoWriteForLong(t *testing.T) {
	for _, test := range []struct {
		faults []string
		limit  time.Duration
	}{
		{[]string{"kill"}, 100}, {[]string{"pause"}, 500}, {[]string{"cut"}, 500}, {[]string{"disk"}, 500},
		{[]string{"kill", "kill"}, 600}, {[]string{"kill", "pause"}, 600}, {[]string{"kill", "cut"}, 600},
		{[]string{"pause", "pause"}, 600}, {[]string{"pause", "cut"}, 600}, {[]string{"cut", "cut"}, 600},
	} {
		t.Run(fmt.Sprint(test.faults), func(t *testing.T) {
			runTimedScenario(t, 1, func(load *timedLoad) {
				order := load.random.Perm(founderCount)
				var repairs []func()
				before := load.measureFor(100 * time.Millisecond)
				for index, name := range test.faults {
					repairs = append(repairs, nodeFailures[name](load.machines[order[index]]))
				}
				during := load.measureFor(2 * time.Second)
				requireAtMost(t, "longest write", slices.Max(append(before(), during()...)), test.limit*time.Millisecond)
				for _, repair := range repairs {
					repair()
				}
				requireAtMost(t, "longest write after the return", slices.Max(load.measureFor(2*time.Second)()), 150*time.Millisecond)
			})
		})
	}
}

func TestPauseOfAllNodesCausesNoDemotionAndFewProbes(t *testing.T) {
	runTimedScenario(t, 100, func(load *timedLoad) {
		healthy := load.measureFor(2 * time.Second)
		probeCount := load.counts["client probes"]
		for _, machine := range load.machines {
			machine.process.Pause()
			load.world.Schedule(time.Second, machine.process.Resume)
		}
		during := load.measureFor(1100 * time.Millisecond)
		load.healthy, load.degraded, load.allowedP99 = healthy(), load.measureFor(2*time.Second)(), unhedgedP99
		requireAtMost(t, "longest write", slices.Max(during()), 1100*time.Millisecond)
		// A client probes a node once as a suspect, and as a follower only until it finds it silent.
		require.LessOrEqual(t, load.counts["client probes"]-probeCount, uint64(2*founderCount*len(load.clients)))
		for _, machine := range load.machines {
			require.Zero(t, machine.node.Liveness.GetStats().DemotionCount)
		}
	})
}

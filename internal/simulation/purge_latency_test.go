package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	// clientCutoffLimit is the time within which the Go client reaches a healthy node, as its tests assert.
	clientCutoffLimit = 50 * time.Millisecond
	// nodeCutoffLimit is a node's share of the default cutoff timeout.
	nodeCutoffLimit = pb.DefaultCutoffTimeout - clientCutoffLimit
	// nodeLateWriteLimit is a node's share of the 200 ms after which a purge covers no new put, even with two failed nodes.
	nodeLateWriteLimit = 200*time.Millisecond - clientCutoffLimit
)

// purgeLoad adds purges with default cutoffs, and reads, to the puts of a timedLoad. No call may fail.
type purgeLoad struct {
	*timedLoad
	// faulty are the machines that are not asked for a cutoff.
	faulty  []*machine
	cutoffs []fixedCutoff
	// isPaused is set while a shard lacks a quorum, and must refuse a cutoff.
	isPaused bool
}

type fixedCutoff struct {
	span      *pb.Span
	timestamp uint64
	startTime time.Duration
	latency   time.Duration
}

func runPurgeScenario(t *testing.T, script func(*purgeLoad)) {
	runTimedScenario(t, 1, func(puts *timedLoad) {
		load := &purgeLoad{timedLoad: puts}
		load.sendPurges()
		load.runFor(200 * time.Millisecond)
		script(load)
		load.pausePurges()
		require.Greater(t, len(load.cutoffs), 50)
		slowest := slices.MaxFunc(load.cutoffs, func(left, right fixedCutoff) int { return int(left.latency - right.latency) })
		requireAtMost(t, "longest cutoff", slowest.latency, nodeCutoffLimit)
	})
}

func (load *purgeLoad) sendPurges() {
	if load.isStopped {
		return
	}
	load.world.Schedule(drawInterval(load.random, 15*time.Millisecond), load.sendPurges)
	if load.isPaused {
		return
	}
	firstIndex := load.random.IntN(load.keyCount)
	span := makeKeySpan(firstIndex, firstIndex+drawElement(load.random, 1, 3)) // Each key has its own shard.
	healthy := slices.DeleteFunc(load.listRunning(), func(machine *machine) bool { return slices.Contains(load.faulty, machine) })
	client, startTime := load.clients[0], load.getTime()
	requireSuccess := func(failure *pb.Error) { require.Nil(load.t, failure, "a call that started at %v", startTime) }
	request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{Spans: []*pb.Span{span}}}
	client.sendAttempt(drawElement(load.random, healthy...), request, func(response *pb.Response) {
		requireSuccess(response.Error)
		cutoff := response.GetTimestamp.Timestamp
		load.cutoffs = append(load.cutoffs, fixedCutoff{span, cutoff, startTime, load.getTime() - startTime})
		client.runWrite(&pb.WriteRequest{RangeDeletes: []*pb.Span{span}, Cutoff: cutoff}, cutoffFromClient, requireSuccess)
	})
	client.runRead(&pb.Request{Scan: &pb.ScanRequest{Span: span}}, requireSuccess)
}

// pausePurges returns once every request for a cutoff has its response or has timed out.
func (load *purgeLoad) pausePurges() {
	load.isPaused = true
	load.runFor(2 * pb.DefaultCutoffTimeout)
}

// markFaulty returns once machines have answered their requests for cutoffs.
func (load *purgeLoad) markFaulty(machines ...*machine) {
	load.faulty = append(load.faulty, machines...)
	load.runFor(nodeCutoffLimit)
}

// listLateWriteWindows returns, for each cutoff, the longest time after its request at which a put that it covers was sent.
func (load *purgeLoad) listLateWriteWindows() []time.Duration {
	windows := make([]time.Duration, len(load.cutoffs))
	for index, cutoff := range load.cutoffs {
		for _, write := range load.history.acknowledged {
			if len(write.Mutations) > 0 && write.Commit <= cutoff.timestamp && cutoff.span.GetKeySpan().ContainsKey([]byte(write.Mutations[0].Key)) {
				windows[index] = max(windows[index], write.StartTime-cutoff.startTime)
			}
		}
	}
	return windows
}

func TestFailedNodesFailNoPurgeOrRead(t *testing.T) {
	for _, names := range [][]string{{"kill"}, {"pause"}, {"cut"}, {"disk"}, {"kill", "kill"}, {"pause", "pause"}, {"kill", "cut"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			runPurgeScenario(t, func(load *purgeLoad) {
				var repairs []func()
				for _, index := range load.random.Perm(founderCount)[:len(names)] {
					load.markFaulty(load.machines[index])
				}
				for index, name := range names {
					repairs = append(repairs, nodeFailures[name](load.faulty[index]))
				}
				load.runFor(time.Second)
				for _, repair := range repairs {
					repair()
				}
				load.runFor(time.Second)
				load.pausePurges()
				requireAtMost(t, "longest late-write window", slices.Max(load.listLateWriteWindows()), nodeLateWriteLimit)
			})
		})
	}
}

func TestDegradedNodesFailNoPurgeOrRead(t *testing.T) {
	for _, fault := range listDegradations()[:4] { // The slow links are sized for puts alone.
		t.Run(fault.name, func(t *testing.T) {
			runPurgeScenario(t, func(load *purgeLoad) {
				load.markFaulty(drawElement(load.random, load.machines...))
				repair := fault.start(load.faulty[0])
				load.runFor(3 * time.Second)
				repair()
			})
		})
	}
}

func TestCutoffCoversFewLaterPuts(t *testing.T) {
	// Most clocks are ahead of the target's, which stamps the puts of its shards.
	skewClocks := func(offset time.Duration) func(*purgeLoad, *machine) {
		return func(load *purgeLoad, target *machine) {
			for _, machine := range load.machines {
				if machine != target {
					machine.setClockOffset(offset)
				}
			}
		}
	}
	for name, injectFault := range map[string]func(*purgeLoad, *machine){
		"steady": skewClocks(0), "clock skew": skewClocks(200 * time.Millisecond), "large clock skew": skewClocks(2 * time.Second),
		"kill": func(load *purgeLoad, target *machine) {
			load.markFaulty(target)
			target.kill(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runPurgeScenario(t, func(load *purgeLoad) {
				injectFault(load, drawElement(load.random, load.machines...))
				load.runFor(8 * time.Second)
				load.pausePurges()
				requireAtMost(t, "p99 of the late-write window", computeP99(load.listLateWriteWindows()), 10*time.Millisecond)
			})
		})
	}
}

func TestBacklogDrainsAndCutoffsResumeAfterAnOutage(t *testing.T) {
	const outageDuration = 5 * time.Second
	runPurgeScenario(t, func(load *purgeLoad) {
		load.pausePurges()
		for index, machine := range load.machines {
			if index <= founderCount/2 {
				machine.kill(outageDuration)
			} else {
				machine.kill(forever)
			}
		}
		requireAtMost(t, "longest write", slices.Max(load.measureFor(outageDuration)()), outageDuration+2*time.Second)
		load.isPaused = false
		load.runFor(2 * time.Second)
	})
}

func TestRollingRestartDelaysNoWriteAndFailsNoPurge(t *testing.T) {
	runPurgeScenario(t, func(load *purgeLoad) {
		latencies := new([]time.Duration)
		load.latencies = latencies
		for _, target := range load.machines {
			load.markFaulty(target)
			target.process.Post(func() { target.node.Directory.Drain(true, func(failure *pb.Error) { require.Nil(t, failure) }) })
			require.True(t, load.waitUntil(func() bool { return target.countDataLeaderships() == 0 }, 10*time.Second))
			target.kill(100 * time.Millisecond)
			load.runFor(time.Second)
			load.faulty = nil
		}
		load.pausePurges()
		requireAtMost(t, "longest write", slices.Max(*latencies), 100*time.Millisecond)
	})
}

func TestCrossShardPurgeIsErasedWithinTheDeadline(t *testing.T) {
	configure := func(parameters *parameters) {
		parameters.shardCount, parameters.historyDuration, parameters.erasureDeadline = 2, 4*time.Second, 24*time.Second
	}
	runScenario(t, configure, func(scenario *scenario) {
		for _, killsLeader := range []bool{false, true} {
			scenario.putAcrossShards()
			commit := scenario.purgeAll()
			if killsLeader {
				scenario.listVoters()[0].kill(restartDelay)
			}
			scenario.waitUntilErased(commit)
		}
	})
}

func TestPurgeWithADefaultCutoffFreesFullDisksWithinTheDeadline(t *testing.T) {
	t.Parallel()
	scenario, getResult := purgeOnFullDisk(t, func(scenario *scenario) {
		for _, machine := range scenario.machines {
			scenario.setFreeDiskPercent(machine, belowReservePercent)
		}
	})
	startTime := scenario.getTime()
	require.Equal(t, expectedReclamation, getResult())
	// getResult samples every 5 s, and each sample takes some milliseconds.
	requireAtMost(t, "reclamation", (scenario.getTime() - startTime).Truncate(time.Second), scenario.erasureDeadline)
}

// Package simenv runs many nodes on one goroutine, in virtual time. A seed determines every
// latency, fault and ordering, so a run is repeatable.
package simenv

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/identity"
)

// StartTime is the true wall time at which every world begins.
var StartTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// Latency is a distribution of delays: uniform in [Min, Max], or with probability
// TailProbability uniform in [Max, TailMax].
type Latency struct {
	Min, Max        time.Duration
	TailProbability float64
	TailMax         time.Duration
}

func (latency Latency) drawDelay(random *rand.Rand) time.Duration {
	low, high := latency.Min, latency.Max
	if drawOutcome(random, latency.TailProbability) {
		low, high = latency.Max, latency.TailMax
	}
	return low + time.Duration(random.Int64N(int64(max(high-low, 0))+1))
}

func drawOutcome(random *rand.Rand, probability float64) bool {
	return probability > 0 && random.Float64() < probability
}

// World is a set of processes and the network between them. It is not safe for concurrent use.
type World struct {
	random     *rand.Rand
	now        time.Duration
	events     env.TimerQueue
	eventCount uint64
	traceHash  uint64

	conditions                Conditions
	links                     map[linkKey]*link
	transports                map[identity.NodeID]*Transport // The latest of each node.
	filter, duplicationFilter Filter
	interceptors              []*Interceptor
	processCount              int
	// skippedWallTime is the sum of the arguments of AdvanceWallTime.
	skippedWallTime time.Duration
}

// NewWorld returns an empty world with DefaultConditions.
func NewWorld(seed uint64) *World {
	return &World{
		random:     rand.New(rand.NewPCG(seed, 0x7469_6465_6d61_726b)),
		conditions: DefaultConditions,
		links:      map[linkKey]*link{},
		transports: map[identity.NodeID]*Transport{},
	}
}

// GetRandom returns the world's random source.
func (world *World) GetRandom() *rand.Rand { return world.random }

// NewRandom returns an independent random source, seeded from the world's.
func (world *World) NewRandom() *rand.Rand {
	return rand.New(rand.NewPCG(world.random.Uint64(), world.random.Uint64()))
}

// GetMonotonicTime returns the virtual time since the world began.
func (world *World) GetMonotonicTime() time.Duration { return world.now }

// GetWallTime returns the true wall time, without any skew.
func (world *World) GetWallTime() time.Time { return StartTime.Add(world.now + world.skippedWallTime) }

// AdvanceWallTime steps the true wall time, and with it that of every process. It affects no monotonic clock or timer.
func (world *World) AdvanceWallTime(duration time.Duration) { world.skippedWallTime += duration }

// Schedule runs callback after delay, outside every process.
func (world *World) Schedule(delay time.Duration, callback func()) env.Timer {
	return world.events.Push(world.now+max(delay, 0), callback)
}

// RunFor advances the virtual time by duration.
func (world *World) RunFor(duration time.Duration) {
	world.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs events until condition holds, and returns false if it does not within timeout.
// It evaluates condition before each event.
func (world *World) RunUntil(condition func() bool, timeout time.Duration) bool {
	deadline := world.now + timeout
	for !condition() {
		eventTime, hasEvent := world.events.GetNextDeadline()
		if !hasEvent || eventTime > deadline {
			world.now = max(world.now, deadline)
			return condition()
		}
		world.now = eventTime
		world.eventCount++
		world.Trace(uint64(eventTime))
		world.events.PopExpired(eventTime, math.MaxUint64)()
	}
	return true
}

// GetEventCount returns the number of events run so far.
func (world *World) GetEventCount() uint64 { return world.eventCount }

// Trace mixes value into the trace hash.
func (world *World) Trace(value uint64) {
	world.traceHash = (world.traceHash<<5 | world.traceHash>>59 ^ value) * 0x9e37_79b9_7f4a_7c15
}

// GetTraceHash returns a hash of the time of every event, the contents of every message and the
// values passed to Trace. Two runs of a deterministic program with one seed have equal hashes.
func (world *World) GetTraceHash() uint64 { return world.traceHash }

package simulation

import (
	"time"

	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/transport"
)

// faultDegradation is any of listDegradations. It occurs only as a lasting fault.
const faultDegradation Fault = "degradation"

// degradation makes a running machine slow, until repair is called.
type degradation struct {
	name  string
	start func(target *machine) (repair func())
}

func listDegradations() []degradation {
	return []degradation{
		{"delay of 100 ms", func(target *machine) func() {
			return target.setSendLatency(simenv.Latency{Min: 100 * time.Millisecond, Max: 101 * time.Millisecond})
		}},
		// TCP turns a lost packet into a delay of all later ones.
		{"loss of 20%", func(target *machine) func() {
			return target.setSendLatency(simenv.Latency{Max: time.Millisecond, TailProbability: 0.2, TailMax: 400 * time.Millisecond})
		}},
		{"stops of 350 ms", (*machine).stopEachSecond},
		{"slow disk", func(target *machine) func() {
			target.setSyncDuration(150 * time.Millisecond)
			return func() { target.setSyncDuration(0) }
		}},
		{"link of 25 kB per second", func(target *machine) func() { return target.limitBandwidth(25_000) }},
		{"link of 18 kB per second", func(target *machine) func() { return target.limitBandwidth(18_000) }},
	}
}

func (machine *machine) setSendLatency(latency simenv.Latency) (repair func()) {
	for _, peer := range machine.cluster.machines {
		machine.cluster.world.SetLinkConditions(machine.id, peer.id, simenv.Conditions{Latency: latency})
	}
	return machine.cluster.world.Heal
}

func (machine *machine) stopEachSecond() (repair func()) {
	return machine.stopRepeatedly(func() (stopTime, period time.Duration) { return 350 * time.Millisecond, time.Second })
}

// stopRepeatedly calls beginPeriod at the start of each pause.
func (machine *machine) stopRepeatedly(beginPeriod func() (stopTime, period time.Duration)) (repair func()) {
	world, process, isRepaired := machine.cluster.world, machine.process, false
	var stop func()
	stop = func() {
		if !isRepaired {
			stopTime, period := beginPeriod()
			process.Pause()
			world.Schedule(stopTime, process.Resume)
			world.Schedule(period, stop)
		}
	}
	stop()
	return func() { isRepaired = true }
}

// limitBandwidth queues what the machine sends.
func (machine *machine) limitBandwidth(bytesPerSecond int) (repair func()) {
	const maxQueueTime = 3 * time.Second
	var queueEndTime time.Duration
	id := machine.id
	return machine.cluster.world.AddInterceptor(func(from, _ identity.NodeID, _ transport.Channel, payload []byte) (time.Duration, bool) {
		if from != id {
			return 0, false
		}
		now := machine.cluster.getTime()
		if queueEndTime-now > maxQueueTime {
			return 0, true
		}
		queueEndTime = max(queueEndTime, now) + time.Duration(len(payload))*time.Second/time.Duration(bytesPerSecond)
		return queueEndTime - now, false
	})
}

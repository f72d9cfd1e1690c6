package clockhistory

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
)

const (
	modelEpoch = 50 * 365 * 24 * time.Hour
	// modelMargin is the part of the enforcer's margin that the model permits for latency.
	modelMargin = 500 * time.Millisecond
)

var modelKeeps = []time.Duration{5 * time.Second, 30 * time.Second, 2 * time.Minute}

type modelMachine struct {
	bootID uint64
	uptime time.Duration
	// process is nil while it is stopped. The machine neither runs nor starts it before resumeTime.
	process     *estimator
	resumeTime  time.Duration
	isSuspended bool
	// clockError is that of the node's reference, relative to the other nodes'.
	clockError, partitionEnd time.Duration
	// version is the index of the node's copy of the setting, or -1 before it is loaded.
	version int
}

func (machine *modelMachine) getMonotonicTime() time.Duration {
	return machine.uptime - machine.process.boot.StartUptime
}

type modelRow struct {
	writeTime, timestamp time.Duration
	// observers are the processes that have seen a clock as low as the row's.
	observers []*estimator
	// storedVersion is the first setting that one of them has written, or -1.
	storedVersion int
}

type modelVersion struct {
	value      []byte
	clockError time.Duration
}

// model runs estimators against the true time, in steps of sampleInterval.
type model struct {
	random                    *rand.Rand
	now, clockError           time.Duration
	machines                  []*modelMachine
	leader                    *modelMachine
	versions                  []modelVersion
	rows                      []*modelRow
	keptRowCount, dueRowCount int
}

func (model *model) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(model.random.Int64N(int64(limit)))
}

func (model *model) isRunning(machine *modelMachine) bool {
	return machine.process != nil && !machine.isSuspended
}

func (model *model) isConnected(machine *modelMachine) bool {
	return model.leader != nil && model.isRunning(machine) && model.now >= machine.partitionEnd
}

func (model *model) getReference(machine *modelMachine) time.Duration {
	return modelEpoch + model.now + model.clockError + machine.clockError
}

func (model *model) injectFault() {
	duration := model.drawDuration([]time.Duration{3 * time.Second, time.Minute, 3 * time.Minute}[model.random.IntN(3)])
	targets := model.machines[:1+model.random.IntN(len(model.machines))]
	model.random.Shuffle(len(model.machines), func(left, right int) {
		model.machines[left], model.machines[right] = model.machines[right], model.machines[left]
	})
	switch kind := model.random.IntN(8); kind {
	case 0, 1, 2: // An outage, in which the other machines stop for longer, or are cut off.
		for index, machine := range model.machines {
			switch {
			case index < len(targets):
				machine.process, machine.isSuspended, machine.resumeTime = nil, false, model.now+duration
				if kind != 0 {
					machine.bootID, machine.uptime = model.random.Uint64()|1, 0
				}
			case model.random.IntN(2) == 0:
				machine.partitionEnd = model.now + duration + model.drawDuration(time.Minute)
			case !machine.isSuspended:
				machine.process, machine.resumeTime = nil, model.now+duration+model.drawDuration(time.Minute)
			}
		}
		if model.random.IntN(3) == 0 { // The clocks continue from the start of the outage.
			model.clockError -= duration
		}
	case 3:
		for _, machine := range targets {
			if machine.process != nil {
				machine.isSuspended, machine.resumeTime = true, model.now+duration
			}
		}
	case 4:
		targets[0].partitionEnd, model.leader = model.now+duration, nil
	case 5:
		targets[0].clockError = -duration * time.Duration(model.random.IntN(2))
	default:
		model.clockError = []time.Duration{0, -duration, duration, model.clockError + time.Hour}[model.random.IntN(4)]
	}
}

func (model *model) advanceTime() {
	model.now += sampleInterval
	var candidates []*modelMachine
	for _, machine := range model.machines {
		if !machine.isSuspended {
			machine.uptime += sampleInterval
		}
		if model.now >= machine.resumeTime {
			if machine.isSuspended = false; machine.process == nil {
				machine.process, machine.version = &estimator{boot: env.MachineBoot{ID: machine.bootID, StartUptime: machine.uptime - 1}}, -1
			}
		}
		if model.isRunning(machine) {
			machine.process.addSample(model.getReference(machine)-machine.getMonotonicTime(), machine.getMonotonicTime())
			if model.now >= machine.partitionEnd {
				candidates = append(candidates, machine)
			}
		}
	}
	if !slices.Contains(candidates, model.leader) {
		if model.leader = nil; len(candidates) > 0 && model.random.IntN(4) == 0 {
			model.leader = candidates[model.random.IntN(len(candidates))]
		}
	}
}

func (model *model) writeRow() {
	writer := model.machines[model.random.IntN(len(model.machines))]
	if !model.isRunning(writer) || writer.process.lastOffset == 0 {
		return
	}
	row := &modelRow{writeTime: model.now, timestamp: model.getReference(writer), storedVersion: -1}
	for _, machine := range model.machines {
		if model.isRunning(machine) && machine.process.lastOffset != 0 && machine.clockError <= writer.clockError {
			row.observers = append(row.observers, machine.process)
		}
	}
	// While the directory is unavailable, a clock that has not stepped backwards since the last write needs no observer.
	last := len(model.versions) - 1
	if model.leader == nil && writer.clockError == 0 && model.clockError >= model.versions[last].clockError {
		row.storedVersion = last
	}
	model.rows = append(model.rows, row)
}

func (model *model) exchangeMessages() {
	for _, machine := range model.machines {
		if !model.isConnected(machine) || machine != model.leader && model.random.IntN(4) != 0 {
			continue
		}
		machine.version = len(model.versions) - 1
		machine.process.observeSetting(model.versions[machine.version].value, machine.getMonotonicTime())
		if machine != model.leader && model.leader.version >= 0 {
			model.sendReport(machine)
		}
	}
	if leader := model.leader; leader != nil && leader.process.isWriteDue(leader.getMonotonicTime()) {
		value := leader.process.newSetting(model.versions[leader.version].value, leader.getMonotonicTime())
		model.versions = append(model.versions, modelVersion{value, model.clockError + leader.clockError})
		for _, row := range model.rows {
			if row.storedVersion < 0 && len(leader.process.suspension.withheld) == 0 && slices.Contains(row.observers, leader.process) {
				row.storedVersion = len(model.versions) - 1
			}
		}
	}
}

func (model *model) sendReport(sender *modelMachine) {
	leader, sendTime := model.leader, sender.getMonotonicTime()
	request := sender.process.newRequest(sendTime)
	isCurrent := time.Duration(request.ElapsedTime) >= leader.process.inherited.origin+leader.getMonotonicTime()-exchangeInterval
	response := leader.process.handleRequest(request, leader.getMonotonicTime())
	for _, row := range model.rows {
		if isCurrent && len(sender.process.suspension.withheld) == 0 && slices.Contains(row.observers, sender.process) && !slices.Contains(row.observers, leader.process) {
			row.observers = append(row.observers, leader.process)
		}
	}
	if model.random.IntN(10) != 0 {
		sender.process.handleResponse(response, sendTime, sendTime)
	}
}

func (model *model) checkCutoffs(t *testing.T) {
	for _, machine := range model.machines {
		if !model.isRunning(machine) || machine.version < 0 || machine.process.lastOffset == 0 {
			continue
		}
		now, reference := machine.getMonotonicTime(), model.getReference(machine)
		steps := Steps{history: machine.process.getHistory(now), current: observation{reference - now, now}}
		for _, keep := range modelKeeps {
			cutoff := reference - steps.GetForwardStep(keep) - keep - modelMargin
			for _, row := range model.rows {
				isKnown := row.storedVersion >= 0 && row.storedVersion <= machine.version || slices.Contains(row.observers, machine.process)
				switch age := model.now - row.writeTime; {
				case row.timestamp > cutoff:
					model.keptRowCount++
				case age >= keep:
					model.dueRowCount++
				case isKnown:
					t.Fatalf("at %v, a keep of %v removes a row of the age %v", model.now, keep, age)
				}
			}
		}
	}
}

// The model omits only the rows of a backward step that the remover can know from no source.
func TestNoCutoffCoversAYoungRow(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			model := &model{random: rand.New(rand.NewPCG(seed, 1)), versions: []modelVersion{{}}}
			for range 4 {
				model.machines = append(model.machines, &modelMachine{bootID: model.random.Uint64() | 1})
			}
			for model.now < 15*time.Minute {
				if model.now > 20*time.Second && model.random.IntN(80) == 0 {
					model.injectFault()
				}
				model.advanceTime()
				if model.now > 15*time.Second && model.random.IntN(6) == 0 {
					model.writeRow()
				}
				model.exchangeMessages()
				model.rows = slices.DeleteFunc(model.rows, func(row *modelRow) bool { return model.now-row.writeTime > 3*time.Minute })
				if model.random.IntN(4) == 0 {
					model.checkCutoffs(t)
				}
			}
			require.Positive(t, model.keptRowCount)
			require.Positive(t, model.dueRowCount)
		})
	}
}

package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/workload"
)

// faultLead is the measured time before the first fault. It also covers the generators' start.
const faultLead = 6 * time.Second

// fault is a sequence of steps on the machines' nodes. duration includes the time for the recovery.
type fault struct {
	duration time.Duration
	steps    []faultStep
}

// faultStep acts on the nodes of the machines that isTarget selects by index, delay after the start of its fault.
type faultStep struct {
	delay    time.Duration
	name     string
	isTarget func(machineIndex int) bool
	act      func(*nodeProcess) error
}

func isAnyMachine(int) bool { return true }

func selectMachines(first, last int) func(int) bool {
	return func(machineIndex int) bool { return first <= machineIndex && machineIndex <= last }
}

func listPauseSteps(name string, isTarget func(int) bool, delay, duration time.Duration) []faultStep {
	return []faultStep{{delay, "pause " + name, isTarget, (*nodeProcess).pauseProcess}, {delay + duration, "resume", isTarget, (*nodeProcess).resumeProcess}}
}

var faults = map[string]fault{
	"zone": {32 * time.Second, listPauseSteps("a zone", func(machineIndex int) bool { return machineIndex%zoneCount == 1 }, 0, 18*time.Second)},
	"stall": {12 * time.Second, append(listPauseSteps("five nodes", selectMachines(0, 4), 0, time.Second),
		listPauseSteps("another", selectMachines(5, 5), 3*time.Second, 5*time.Second)...)},
	"pauses": {26 * time.Second, func() (steps []faultStep) {
		for index := range 4 {
			steps = append(steps, listPauseSteps("two nodes", selectMachines(2*(index%3), 2*(index%3)+1), time.Duration(6*index)*time.Second, 3*time.Second)...)
		}
		return steps
	}()},
	// A lost machine is silent, and returns after a reboot.
	"machine": {16 * time.Second, []faultStep{
		{0, "lose a machine", selectMachines(3, 3), (*nodeProcess).pauseProcess},
		{8 * time.Second, "reboot it", selectMachines(3, 3), (*nodeProcess).killWithWitness},
		{8 * time.Second, "start", selectMachines(3, 3), (*nodeProcess).startProcess},
	}},
	"upgrade": {62 * time.Second, func() (steps []faultStep) {
		for index := range 2 * zoneCount {
			isTarget := func(machineIndex int) bool { return machineIndex%(2*zoneCount) == index/2+index%2*zoneCount }
			steps = append(steps, faultStep{time.Duration(8*index) * time.Second, "upgrade half a zone", isTarget, (*nodeProcess).upgradeProcess})
		}
		return append(steps, faultStep{50 * time.Second, "finalize", selectMachines(0, 0), (*nodeProcess).finalizeUpgrade})
	}()},
	"restart": {20 * time.Second, []faultStep{
		{0, "kill all", isAnyMachine, (*nodeProcess).killProcess}, {time.Second, "start", isAnyMachine, (*nodeProcess).startProcess},
	}},
	"reboot": {24 * time.Second, []faultStep{
		{0, "reboot all", isAnyMachine, (*nodeProcess).killWithWitness}, {time.Second, "start", isAnyMachine, (*nodeProcess).startProcess},
	}},
}

// joinFaults returns the faults of names in sequence, after faultLead.
func joinFaults(names []string) fault {
	joined := fault{duration: faultLead}
	for _, name := range names {
		for _, step := range faults[name].steps {
			step.delay += joined.duration
			joined.steps = append(joined.steps, step)
		}
		joined.duration += faults[name].duration
	}
	return joined
}

// injectFaults returns at the end of the last fault.
func (run *run) injectFaults(ctx context.Context, process *nodeProcess, startTime time.Time) error {
	joined := joinFaults(run.faultNames)
	for _, step := range joined.steps {
		if err := workload.SleepFor(ctx, time.Until(startTime.Add(step.delay))); err != nil {
			return err
		}
		if step.isTarget(run.machineIndex) {
			if err := step.act(process); err != nil {
				return err
			}
		}
	}
	return workload.SleepFor(ctx, time.Until(startTime.Add(joined.duration)))
}

// nodeProcess is the node of one machine.
type nodeProcess struct {
	executable, upgradeExecutable string
	newCommand                    func() *exec.Cmd
	callCluster                   func(arguments ...string) error
	// reportedLogBytes is the length of the node's log at the end of the previous step.
	reportedLogBytes int
	// command is nil while the node is killed.
	command *exec.Cmd
}

func (process *nodeProcess) startProcess() error {
	command := process.newCommand()
	if err := command.Start(); err != nil {
		return err
	}
	process.command = command
	return nil
}

func (process *nodeProcess) pauseProcess() error {
	return process.command.Process.Signal(syscall.SIGSTOP)
}

func (process *nodeProcess) resumeProcess() error {
	return process.command.Process.Signal(syscall.SIGCONT)
}

// upgradeProcess stops the node as a service manager does, and starts upgradeExecutable.
func (process *nodeProcess) upgradeProcess() error {
	err := errors.Join(process.command.Process.Signal(syscall.SIGTERM), process.command.Wait())
	process.executable, process.command = process.upgradeExecutable, nil
	return errors.Join(err, process.startProcess())
}

// finalizeUpgrade only logs a failure, so that the run still reports the upgrade's calls.
func (process *nodeProcess) finalizeUpgrade() error {
	if err := process.callCluster("upgrade", "finalize", "--yes"); err != nil {
		log.Print(err)
	}
	return nil
}

// killProcess fails if the node has exited by itself.
func (process *nodeProcess) killProcess() error {
	command := process.command
	if process.command = nil; command == nil {
		return nil
	}
	_ = command.Process.Kill() // Wait tells how the process ended.
	if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		return errors.Join(errors.New("the node ended early"), err)
	}
	return nil
}

// killWithWitness makes the next start look like one after a reboot, except that the kernel's page cache remains.
func (process *nodeProcess) killWithWitness() error {
	var mappings []*procfs.ProcMap
	status, err := procfs.NewProc(process.command.Process.Pid)
	if err == nil {
		mappings, err = status.ProcMaps()
	}
	err = errors.Join(err, process.killProcess())
	for _, mapping := range mappings {
		if strings.HasPrefix(mapping.Pathname, raftlog.WitnessDirectory+"/") {
			return errors.Join(err, os.Remove(mapping.Pathname))
		}
	}
	return errors.Join(err, errors.New("the node has mapped no witness"))
}

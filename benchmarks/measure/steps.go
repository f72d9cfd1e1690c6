package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// stepRun is a run with the options of one step.
type stepRun = run

// parseSteps returns the options of each --step, whose flags follow those of the command, before and after "--".
func parseSteps(arguments, stepFlags []string) (steps []*options, _ error) {
	splitAtDashes := func(arguments []string) (own, forwarded []string) {
		if index := slices.Index(arguments, "--"); index >= 0 {
			return arguments[:index], arguments[index+1:]
		}
		return arguments, nil
	}
	own, forwarded := splitAtDashes(arguments)
	for _, text := range stepFlags {
		stepOwn, stepForwarded := splitAtDashes(strings.Fields(text))
		step, err := parseFlags(slices.Concat(own, stepOwn, []string{"--"}, forwarded, stepForwarded))
		if err != nil {
			return nil, fmt.Errorf("--step %q: %w", text, err)
		}
		steps = append(steps, step)
	}
	return steps, nil
}

// measureSteps applies the load of each step to the prepared cluster. measure is this machine's part of one step.
// Only the first machine reports. A violation or a missing report fails the run after its last step.
func (run *run) measureSteps(barrier *barrier, measure func(*stepRun) (*loadResult, error), report reportFunc) (failure error) {
	for index := range max(1, len(run.steps)) {
		step := *run
		if len(run.steps) > 0 {
			step.options = run.steps[index]
			log.Printf("%s step %d: %s", time.Now().UTC().Format(time.TimeOnly), index+1, run.stepFlags[index])
		}
		load, err := measure(&step)
		if err != nil {
			return err
		}
		hasFailure, err := barrier.gatherResults(load)
		if run.machineIndex < run.nodeCount && (hasFailure || err != nil) {
			err = errors.Join(err, run.keepFailureReport(map[string][]byte{}))
		}
		if err != nil {
			return err
		}
		if !barrier.isFirst {
			continue
		}
		if len(run.steps) > 0 {
			fmt.Printf("\n## Step %d: %s\n\n", index+1, run.stepFlags[index])
			failure = errors.Join(failure, load.writeFiles(filepath.Join(run.reportDirectory,
				fmt.Sprintf("server-%d-round-%d-step-%d", run.serverIndex+1, run.round+1, index+1))))
		}
		report(&step, load)
		missingCount := run.generatorCount*step.processCount - len(load.listReports())
		if violationCount := load.mergeReports().ViolationCount; violationCount+missingCount > 0 {
			failure = errors.Join(failure, fmt.Errorf("step %d has %d violations, and %d generators without a report", index+1, violationCount, missingCount))
		}
	}
	return failure
}

// writeFiles writes load.Files, and the rest of load as result.json.
func (load loadResult) writeFiles(directory string) error {
	err := os.MkdirAll(directory, 0o700)
	for name, content := range load.Files {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, filepath.Base(name)), content, 0o600))
	}
	load.Files = nil
	encoded, encodeError := json.Marshal(load)
	return errors.Join(err, encodeError, os.WriteFile(filepath.Join(directory, "result.json"), encoded, 0o600))
}

// generateStep returns a result also if the generator has failed, so that an overload does not end the later steps.
func (run *run) generateStep(ctx context.Context, barrier *barrier) (*loadResult, error) {
	hasBackup := run.backupURL != "" && run.generatorIndex == 0
	if hasBackup {
		if err := run.callCluster(ctx, nil, "backup", "schedule", run.backupURL); err != nil {
			return nil, err
		}
	}
	if err := barrier.waitForMachines(); err != nil {
		return nil, err
	}
	loadContext, cancel := context.WithTimeout(ctx, run.warmUp+run.duration+run.reportTimeout)
	defer cancel()
	load, err := run.measureLoad(loadContext)
	if err != nil {
		log.Print(err)
	}
	if load == nil {
		load = &loadResult{}
	}
	if hasBackup {
		load.Files = map[string][]byte{}
		for _, arguments := range [][]string{{"status"}, {"backup", "list", run.backupURL}, {"backup", "detach", run.backupURL}} {
			output, err := runCommand(ctx, "", slices.Concat([]string{run.executable}, arguments, run.connectionFlags)...)
			load.Files["backup.log"] = fmt.Appendf(load.Files["backup.log"], "%s %v: %v\n%s\n", time.Now().UTC().Format(time.TimeOnly), arguments, err, output)
		}
	}
	return load, ctx.Err()
}

func (run *run) serveStep(ctx context.Context, barrier *barrier, process *nodeProcess) (*loadResult, error) {
	// A node of every eighth machine is profiled and traced. The count is coprime with zoneCount.
	const machinesPerTrace, maxLogBytes = 8, 32 << 10
	run.nodes[0].ProcessID = process.command.Process.Pid // An earlier step may have restarted the node.
	sampler, err := newNodeSampler(run.nodes, run.certificateDirectory)
	if err != nil {
		return nil, err
	}
	if err := barrier.waitForMachines(); err != nil {
		return nil, err
	}
	startTime := time.Now().Add(run.warmUp)
	load := &loadResult{Files: map[string][]byte{}}
	name := fmt.Sprint("machine-", run.machineIndex)
	if len(run.stepFlags) > 0 && run.machineIndex%machinesPerTrace == 0 {
		stopTrace := sampler.startTrace(ctx, startTime, run.duration)
		defer func() { load.Files[name+".metrics"], load.Files[name+".pprof"] = stopTrace() }()
	}
	if len(run.faultNames) > 0 {
		process.upgradeExecutable = run.upgradeExecutable
		process.callCluster = func(arguments ...string) error {
			output, err := runCommand(ctx, "", slices.Concat([]string{process.executable}, arguments, run.connectionFlags)...)
			fmt.Printf("%s", output)
			return err
		}
		err = run.injectFaults(ctx, process, startTime)
	} else {
		load.Intervals, err = run.sampleMachineNode(ctx, sampler)
	}
	content, logError := os.ReadFile(run.nodes[0].DataDirectory + ".log")
	if added := content[min(process.reportedLogBytes, len(content)):]; len(added) > 0 && len(run.stepFlags) > 0 {
		if len(added) > maxLogBytes {
			added = bytes.Join([][]byte{added[:maxLogBytes/2], added[len(added)-maxLogBytes/2:]}, []byte("\n...\n"))
		}
		load.Files[name+".log"], process.reportedLogBytes = added, len(content)
	}
	return load, errors.Join(err, logError)
}

func (run *run) sampleMachineNode(ctx context.Context, sampler *nodeSampler) ([]nodeInterval, error) {
	// The generators need a moment to connect, so their measured time begins later and ends later.
	const margin = 2 * time.Second
	for _, delay := range []time.Duration{run.warmUp + margin, run.duration - margin} {
		if err := workload.SleepFor(ctx, delay); err != nil {
			return nil, err
		}
		sampler.sampleNodes(ctx)
	}
	return sampler.listIntervals(), nil
}

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/wilvane/tidemark/internal/workload"
)

// loadResult is what one command observed of one load.
type loadResult struct {
	// Reports has one element for each generator.
	Reports []*workload.Report `json:"reports"`
	// Intervals has one element for each node that answered at both ends of the measured time.
	Intervals []nodeInterval `json:"intervals"`
}

// getTrafficFlags returns the flags that all servers accept, for one of this command's processCount generators.
// The last occurrence of a flag applies.
func (run *run) getTrafficFlags(processCount int) []string {
	totalCount := run.generatorCount * processCount
	return slices.Concat([]string{
		fmt.Sprint("--rate=", run.ratePerNode*run.nodeCount/totalCount), fmt.Sprint("--seed=", run.seed+uint64(run.round)),
		fmt.Sprint("--concurrency=", (run.concurrency+totalCount-1)/totalCount),
	}, strings.Fields(run.workloadFlags), strings.Fields(shapes[run.shapeName]), run.extraWorkloadFlags)
}

// listGeneratorCommands divides this command's load among processCount generators. Only the first of all reads the servers' CPU time.
func (run *run) listGeneratorCommands(processCount int, flags []string) (commands [][]string) {
	generator, totalCount := run.generator, run.generatorCount*processCount
	if generator == ownGenerator {
		generator = run.executable
	}
	for offset := range processCount {
		index := run.generatorIndex*processCount + offset
		commands = append(commands, slices.Concat([]string{
			generator, "workload", "run", "--output=json", fmt.Sprint("--skip-cpu=", index > 0),
			fmt.Sprint("--shards=", run.shardsPerNode*run.nodeCount), fmt.Sprint("--clients=", max(1, run.clientCount/totalCount)),
			fmt.Sprint("--generator-count=", totalCount), fmt.Sprint("--generator-index=", index),
		}, run.connectionFlags, run.getTrafficFlags(processCount), flags))
	}
	return commands
}

// writeRows applies the writes of the traffic without its reads, through one client and with a small checked sample.
func (run *run) writeRows(ctx context.Context, flags ...string) (*workload.Report, error) {
	const writeFlags = "--profile=ingest --clients=1 --callers=0 --concurrency=4096 --burst-factor=1 --max-checked-rate=1"
	load, err := run.runGenerators(ctx, nil, run.listGeneratorCommands(1, append(strings.Fields(writeFlags), flags...))...)
	if load == nil {
		return nil, err
	}
	return load.Reports[0], err
}

func (run *run) measureLoad(ctx context.Context, timeFlags []string) (*loadResult, error) {
	sampler, err := newNodeSampler(run.nodes, run.certificateDirectory)
	if err != nil {
		return nil, err
	}
	sampleNodes := func() { sampler.sampleNodes(ctx) }
	load, err := run.runGenerators(ctx, &progressWatcher{onStart: sampleNodes, onEnd: sampleNodes}, run.listGeneratorCommands(run.processCount, timeFlags)...)
	if load != nil {
		load.Intervals = sampler.listIntervals()
	}
	return load, err
}

// progressWatcher receives a generator's progress. It calls onStart after the first measured second, and onEnd after the last.
type progressWatcher struct {
	onStart, onEnd func()
	hasStarted     bool
}

func (watcher *progressWatcher) Write(progress []byte) (int, error) {
	if !watcher.hasStarted && bytes.Contains(progress, []byte("Z run ")) {
		watcher.hasStarted = true
		watcher.onStart()
	}
	if watcher.hasStarted && bytes.Contains(progress, []byte("reading the checked tenants")) {
		watcher.onEnd()
	}
	return len(progress), nil
}

// runGenerators runs the commands concurrently. The first one's progress goes to the standard error, and to watcher unless that is nil.
// It returns no result unless each has printed a report.
func (run *run) runGenerators(ctx context.Context, watcher *progressWatcher, commands ...[]string) (*loadResult, error) {
	load := &loadResult{Reports: make([]*workload.Report, len(commands))}
	outputs, progress, errs := make([][]byte, len(commands)), make([]bytes.Buffer, len(commands)), make([]error, len(commands))
	var group sync.WaitGroup
	for index, command := range commands {
		writers := []io.Writer{&progress[index]}
		if index == 0 {
			if writers = append(writers, os.Stderr); watcher != nil {
				writers = append(writers, watcher)
			}
		}
		group.Go(func() {
			outputs[index], errs[index] = runCommandWithProgress(ctx, run.generatorCores, io.MultiWriter(writers...), command)
			if err := json.Unmarshal(outputs[index], &load.Reports[index]); err != nil {
				load.Reports[index], errs[index] = nil, cmp.Or(errs[index], err)
			}
		})
	}
	group.Wait()
	err := errors.Join(errs...)
	if ctx.Err() == nil && (err != nil || slices.ContainsFunc(load.Reports, hasFailedCall)) {
		files := map[string][]byte{}
		for index, command := range commands {
			name := fmt.Sprint("generator-", index)
			files[name+".json"], files[name+".log"] = outputs[index], fmt.Appendf(nil, "%s\n%s", strings.Join(command, " "), &progress[index])
		}
		err = errors.Join(err, run.keepFailureReport(files))
	}
	if slices.Contains(load.Reports, nil) {
		return nil, err
	}
	return load, err
}

func hasFailedCall(report *workload.Report) bool {
	return report.ErrorCount > 0 || len(report.FailedCalls) > 0
}

// keepFailureReport writes files, by name, and the logs of the local nodes to a new directory under --report-dir.
func (run *run) keepFailureReport(files map[string][]byte) error {
	if err := os.MkdirAll(run.reportDirectory, 0o700); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(run.reportDirectory, run.pointName+"-")
	if err != nil {
		return err
	}
	for _, node := range run.nodes {
		if node.DataDirectory != "" {
			content, readError := os.ReadFile(node.DataDirectory + ".log")
			files[filepath.Base(node.DataDirectory)+".log"], err = content, errors.Join(err, readError)
		}
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	log.Printf("a call or a generator failed; the reports and logs are in %s", directory)
	return err
}

// mergeReports sums the generators' rates and counts. Each latency is the slowest generator's, which bounds that of all calls.
func (load *loadResult) mergeReports() *workload.Report {
	merged := &workload.Report{Feed: load.Reports[0].Feed}
	for _, report := range load.Reports {
		merged.RowsPerSecond += report.RowsPerSecond
		merged.CallsPerSecond += report.CallsPerSecond
		merged.RowsPerRead += report.RowsPerRead / float64(len(load.Reports))
		merged.ErrorCount += report.ErrorCount
		merged.ViolationCount += report.ViolationCount
		merged.Check.ReadCount += report.Check.ReadCount
		merged.ServerCores = max(merged.ServerCores, report.ServerCores)
		merged.WriteP50Ms, merged.WriteP99Ms = max(merged.WriteP50Ms, report.WriteP50Ms), max(merged.WriteP99Ms, report.WriteP99Ms)
		merged.ReadP50Ms, merged.ReadP99Ms = max(merged.ReadP50Ms, report.ReadP50Ms), max(merged.ReadP99Ms, report.ReadP99Ms)
	}
	if merged.ServerCores > 0 {
		merged.RowsPerCoreSecond, merged.CPUMicrosecondsPerCall = merged.RowsPerSecond/merged.ServerCores, 1e6*merged.ServerCores/merged.CallsPerSecond
	}
	return merged
}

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
	"time"

	"github.com/wilvane/tidemark/benchmarks/probe"
	"github.com/wilvane/tidemark/internal/workload"
)

// generatorMachine is what the generators of one command observed.
type generatorMachine struct {
	Index   int                `json:"index"`
	Reports []*workload.Report `json:"reports"`
	Probes  probe.Samples      `json:"probes"`
	// Seconds is the progress of the first generator.
	Seconds []progressSecond `json:"seconds"`
	// Usage has the CPU times of the whole machine during the measured time.
	Usage nodeInterval `json:"usage"`
}

// loadResult describes one load.
type loadResult struct {
	Machines []generatorMachine `json:"machines"`
	// Intervals has one element for each node that answered at both ends of the measured time.
	Intervals []nodeInterval `json:"intervals"`
	// Unreported has only the progress of the generators that gave no report.
	Unreported []generatorMachine `json:"unreported"`
	// Files has the logs, traces and profiles of a --step, by name.
	Files map[string][]byte `json:"files,omitempty"`
}

func (load *loadResult) listReports() (reports []*workload.Report) {
	for _, machine := range load.Machines {
		reports = append(reports, machine.Reports...)
	}
	return reports
}

func (load *loadResult) hasFailure() bool {
	return slices.ContainsFunc(load.listReports(), func(report *workload.Report) bool {
		return report.ErrorCount+int64(len(report.FailedCalls)+report.ViolationCount) > 0
	})
}

func (run *run) getTimeFlags() []string {
	return []string{"--warm-up=" + run.warmUp.String(), "--duration=" + run.duration.String()}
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
	shardCount := run.shardsPerNode * run.nodeCount
	if run.isSplit {
		shardCount = 1
	}
	for offset := range processCount {
		index := run.generatorIndex*processCount + offset
		commands = append(commands, slices.Concat([]string{
			generator, "workload", "run", "--output=json", fmt.Sprint("--skip-cpu=", index > 0 || len(run.faultNames)+len(run.stepFlags) > 0),
			fmt.Sprint("--shards=", shardCount), fmt.Sprint("--clients=", max(1, run.clientCount/totalCount)),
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
	return load.listReports()[0], err
}

func (run *run) measureLoad(ctx context.Context) (*loadResult, error) {
	sampler, err := newNodeSampler(run.nodes, run.certificateDirectory)
	if err != nil {
		return nil, err
	}
	var usage []nodeSample
	sampleNodes := func() {
		sampler.sampleNodes(ctx)
		if values := map[string]float64{}; addProcessCounters(values, os.Getpid()) == nil {
			usage = append(usage, nodeSample{time.Now(), values})
		}
	}
	watcher := &progressWatcher{onStart: []func(){sampleNodes}, onEnd: []func(){sampleNodes}, startTime: time.Now().Add(run.warmUp)}
	stopProbes := func() (samples probe.Samples) { return samples }
	if run.printsTimeTable {
		if stopProbes, err = run.watchWithProbes(ctx, watcher); err != nil {
			return nil, err
		}
	}
	load, err := run.runGenerators(ctx, watcher, run.listGeneratorCommands(run.processCount, run.getTimeFlags())...)
	if samples := stopProbes(); load != nil {
		load.Intervals, load.Machines[0].Probes, load.Machines[0].Seconds = sampler.listIntervals(), samples, watcher.seconds
		if len(usage) == 2 {
			load.Machines[0].Usage = subtractSamples("", usage[0], usage[1])
		}
	} else if len(run.machines) > 0 {
		load = &loadResult{Unreported: []generatorMachine{{Index: run.generatorIndex, Seconds: watcher.seconds}}}
	}
	return load, err
}

// progressWatcher receives a generator's progress. It calls onStart after the first measured second, and onEnd after the last.
type progressWatcher struct {
	onStart, onEnd []func()
	startTime      time.Time
	seconds        []progressSecond
}

func (watcher *progressWatcher) Write(progress []byte) (int, error) {
	callOnce := func(marker string, callbacks *[]func()) {
		for ; len(*callbacks) > 0 && bytes.Contains(progress, []byte(marker)); *callbacks = (*callbacks)[1:] {
			(*callbacks)[0]()
		}
	}
	watcher.seconds = append(watcher.seconds, parseProgress(progress, time.Since(watcher.startTime))...)
	callOnce("Z run ", &watcher.onStart)
	callOnce("reading the checked tenants", &watcher.onEnd)
	return len(progress), nil
}

// runGenerators runs the commands concurrently. The first one's progress goes to the standard error, and to watcher unless that is nil.
// It returns no result unless each has printed a report.
func (run *run) runGenerators(ctx context.Context, watcher *progressWatcher, commands ...[]string) (*loadResult, error) {
	reports := make([]*workload.Report, len(commands))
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
			outputs[index], errs[index] = readOutput(newCommand(ctx, run.generatorCores, command...), io.MultiWriter(writers...))
			if err := json.Unmarshal(outputs[index], &reports[index]); err != nil {
				reports[index], errs[index] = nil, cmp.Or(errs[index], err)
			}
		})
	}
	group.Wait()
	load, err := &loadResult{Machines: []generatorMachine{{Index: run.generatorIndex, Reports: reports}}}, errors.Join(errs...)
	if ctx.Err() == nil && (err != nil || load.hasFailure()) {
		files := map[string][]byte{}
		for index, command := range commands {
			name := fmt.Sprint("generator-", index)
			files[name+".json"], files[name+".log"] = outputs[index], fmt.Appendf(nil, "%s\n%s", strings.Join(command, " "), &progress[index])
		}
		err = errors.Join(err, run.keepFailureReport(files))
	}
	if slices.Contains(reports, nil) {
		return nil, err
	}
	return load, err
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
	reports := load.listReports()
	merged := &workload.Report{}
	for _, report := range reports {
		merged.Feed = cmp.Or(merged.Feed, report.Feed)
		merged.RowsPerSecond += report.RowsPerSecond
		merged.CallsPerSecond += report.CallsPerSecond
		merged.RowsPerRead += report.RowsPerRead / float64(len(reports))
		merged.ErrorCount += report.ErrorCount
		merged.ViolationCount += report.ViolationCount
		merged.Check.ReadCount += report.Check.ReadCount
		merged.ServerCores = max(merged.ServerCores, report.ServerCores)
		merged.WriteP50Ms, merged.WriteP99Ms = max(merged.WriteP50Ms, report.WriteP50Ms), max(merged.WriteP99Ms, report.WriteP99Ms)
		merged.ReadP50Ms, merged.ReadP99Ms = max(merged.ReadP50Ms, report.ReadP50Ms), max(merged.ReadP99Ms, report.ReadP99Ms)
	}
	if merged.ServerCores == 0 && len(load.Intervals) > 0 {
		merged.ServerCores = sumIntervals(load.Intervals).getRate(cpuMetric)
	}
	if merged.ServerCores > 0 {
		merged.RowsPerCoreSecond, merged.CPUMicrosecondsPerCall = merged.RowsPerSecond/merged.ServerCores, 1e6*merged.ServerCores/merged.CallsPerSecond
	}
	return merged
}

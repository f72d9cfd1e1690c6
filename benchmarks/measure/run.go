package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/workload"
)

// run is one measurement. It uses only the commands of its executable, which may be of another release.
type run struct {
	*options
	serverIndex, round    int
	executable, shapeName string
	// connectionFlags lead a command to the cluster.
	connectionFlags            []string
	addresses, dataDirectories []string
	// samples are those of the last generator, with --details.
	samples []metricSample
}

// runCommand returns the standard output of a command, also if it fails. Empty cores keep this process's CPUs.
func runCommand(ctx context.Context, cores string, arguments ...string) ([]byte, error) {
	return runCommandWithProgress(ctx, cores, os.Stderr, arguments)
}

// runCommandWithProgress is runCommand with progress as the standard error.
func runCommandWithProgress(ctx context.Context, cores string, progress io.Writer, arguments []string) ([]byte, error) {
	if cores != "" {
		arguments = append([]string{"taskset", "--cpu-list", cores}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr, command.Cancel = progress, func() error { return command.Process.Signal(os.Interrupt) }
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w", strings.Join(arguments, " "), err)
	}
	return output, err
}

// measureServer returns no report if the duration is zero, and both a report and an error after a violation.
func (run *run) measureServer(ctx context.Context, temporaryDirectory string) (_ *workload.Report, err error) {
	timeFlags := []string{"--warm-up=" + run.warmUp.String(), "--duration=" + run.duration.String()}
	if run.servers[run.serverIndex] == postgresServer {
		return run.readReport(ctx, run.getTrafficFlags(), timeFlags, []string{
			"--preload=" + run.preload.String(), "--cores=" + run.serverCores, fmt.Sprint("--workers=", run.postgresWorkerCount),
		})
	}
	if run.endpoints != "" {
		run.connectionFlags = []string{"--endpoints=" + run.endpoints}
	} else {
		directory := filepath.Join(cmp.Or(run.clusterDirectory, temporaryDirectory), fmt.Sprint("server-", run.serverIndex+1))
		defer func() { err = errors.Join(err, run.stopCluster(context.WithoutCancel(ctx), directory)) }()
		if err := run.startCluster(ctx, directory); err != nil {
			return nil, err
		}
	}
	if run.hasBackup {
		repositoryDirectory := filepath.Join(temporaryDirectory, "repository")
		err = errors.Join(os.RemoveAll(repositoryDirectory), os.Mkdir(repositoryDirectory, 0o700))
		if err == nil {
			arguments := []string{run.executable, "backup", "schedule", "file://" + repositoryDirectory}
			_, err = runCommand(ctx, "", append(arguments, run.connectionFlags...)...)
		}
		if err != nil {
			return nil, err
		}
	}
	if run.preload > 0 {
		if _, err := run.writeRows(ctx, fmt.Sprint("--rate=", 100_000/run.generatorCount), "--duration="+run.preload.String()); err != nil {
			return nil, err
		}
	}
	if run.isAged && run.endpoints == "" {
		if err := run.fillTables(ctx); err != nil {
			return nil, err
		}
		stopLimiter := startPageCacheLimiter(ctx, run.dataDirectories, run.getPageCacheBytes())
		defer func() { err = errors.Join(err, stopLimiter()) }()
	}
	if run.duration == 0 {
		return nil, nil
	}
	return run.runWorkload(ctx, timeFlags)
}

func (run *run) startCluster(ctx context.Context, directory string) error {
	if run.usesTLS {
		if err := run.createCertificates(ctx, directory+"-certs"); err != nil {
			return err
		}
	}
	arguments := []string{run.executable, "local", "start", "--output=json", "--base-port=0", "--dir=" + directory}
	if arguments = append(arguments, fmt.Sprint("--nodes=", run.nodeCount)); run.nodeMemoryMiB != 0 {
		arguments = append(arguments, fmt.Sprintf("--memory=%dMiB", run.nodeMemoryMiB*int64(run.nodeCount)))
	}
	arguments = slices.Concat(arguments, run.connectionFlags, strings.Fields(run.serverFlags), run.extraServerFlags)
	output, err := runCommand(ctx, run.serverCores, arguments...)
	if err != nil {
		return err
	}
	var cluster struct {
		Nodes []struct {
			Address       string `json:"address"`
			ProcessID     int    `json:"pid"`
			DataDirectory string `json:"data_dir"`
		} `json:"nodes"`
	}
	if err := json.Unmarshal(output, &cluster); err != nil {
		return fmt.Errorf("decode the output of 'local start': %w", err)
	}
	for _, node := range cluster.Nodes {
		log.Printf("node %s, pid %d, %s", node.Address, node.ProcessID, node.DataDirectory)
		run.connectionFlags = append(run.connectionFlags, "--endpoints="+node.Address)
		run.addresses, run.dataDirectories = append(run.addresses, node.Address), append(run.dataDirectories, node.DataDirectory)
	}
	return nil
}

// createCertificates keeps the certificates of a reused cluster.
func (run *run) createCertificates(ctx context.Context, directory string) error {
	run.connectionFlags = []string{"--certs-dir=" + directory}
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, arguments := range [][]string{{"create-ca"}, {"create-node", "127.0.0.1"}, {"create-client", "admin"}} {
		if _, err := runCommand(ctx, "", slices.Concat([]string{run.executable, "cert"}, arguments, run.connectionFlags)...); err != nil {
			return err
		}
	}
	return nil
}

func (run *run) stopCluster(ctx context.Context, directory string) error {
	cluster, err := local.Load(local.Options{Directory: directory})
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case run.clusterDirectory != "":
		return cluster.Stop(ctx)
	default:
		return errors.Join(cluster.Destroy(), os.RemoveAll(directory))
	}
}

// getTrafficFlags returns the flags that all servers accept. The last occurrence of a flag applies.
func (run *run) getTrafficFlags() []string {
	return slices.Concat(
		[]string{fmt.Sprint("--rate=", run.ratePerNode*run.nodeCount/run.generatorCount), fmt.Sprint("--seed=", run.seed+uint64(run.round))},
		strings.Fields(run.workloadFlags), strings.Fields(shapes[run.shapeName]), run.extraWorkloadFlags)
}

// writeRows applies the writes of the traffic without its reads, through one client and with a small checked sample.
func (run *run) writeRows(ctx context.Context, flags ...string) (*workload.Report, error) {
	const writeFlags = "--profile=ingest --clients=1 --callers=0 --concurrency=4096 --burst-factor=1 --max-checked-rate=1"
	return run.runWorkload(ctx, append(strings.Fields(writeFlags), flags...))
}

func (run *run) runWorkload(ctx context.Context, flags []string) (*workload.Report, error) {
	return run.readReport(ctx, []string{
		"workload", "run", "--output=json",
		fmt.Sprint("--shards=", run.shardsPerNode*run.nodeCount), fmt.Sprint("--clients=", max(1, run.clientCount/run.generatorCount)),
		fmt.Sprint("--generator-count=", run.generatorCount), fmt.Sprint("--generator-index=", run.generatorIndex),
	}, run.connectionFlags, run.getTrafficFlags(), flags)
}

func (run *run) readReport(ctx context.Context, argumentLists ...[]string) (*workload.Report, error) {
	generator, progress, sampler := run.executable, io.Writer(os.Stderr), &detailSampler{ctx: ctx, addresses: run.addresses}
	if run.servers[run.serverIndex] != postgresServer {
		generator = cmp.Or(run.generator, generator)
		if run.printsDetails {
			progress = io.MultiWriter(progress, sampler)
		}
	}
	output, err := runCommandWithProgress(ctx, run.generatorCores, progress, append([]string{generator}, slices.Concat(argumentLists...)...))
	run.samples = sampler.samples
	var report workload.Report
	if decodeError := json.Unmarshal(output, &report); decodeError != nil {
		return nil, cmp.Or(err, decodeError)
	}
	if report.ErrorCount > 0 {
		log.Printf("%d calls failed; the last error is: %s", report.ErrorCount, report.LastError)
	}
	return &report, err
}

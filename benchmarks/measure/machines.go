package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/benchmarks/probe"
	"github.com/wilvane/tidemark/internal/workload"
)

// A machine's node listens on the port in --machines. Its probe server and the barrier use the next two.
const probePortOffset, barrierPortOffset = 1, 2

const zoneCount = 3

// addToPort returns an empty string unless address is a host and a port.
func addToPort(address string, offset uint64) string {
	host, text, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return ""
	}
	return net.JoinHostPort(host, fmt.Sprint(port+offset))
}

// getListenAddress selects all interfaces unless address has a loopback IP address.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// measureOnMachines runs this machine's part of a measurement.
func (run *run) measureOnMachines(ctx context.Context, barrier *barrier, temporaryDirectory string, report reportFunc) error {
	run.endpoints = strings.Join(run.machines[:min(5, run.nodeCount)], ",")
	run.connectionFlags, run.certificateDirectory = []string{"--endpoints=" + run.endpoints}, os.Getenv(certificatesVariable)
	for _, address := range run.machines[:run.nodeCount] {
		run.probeAddresses = append(run.probeAddresses, addToPort(address, probePortOffset))
	}
	runPart := run.generateOnMachine
	if run.machineIndex < run.nodeCount {
		runPart = run.serveOnMachine
	}
	if err := runPart(ctx, barrier, temporaryDirectory, report); err != nil {
		return err
	}
	// No node of the next run may meet one of this run.
	return barrier.waitForMachines()
}

// The machines wait for each other after the nodes have started, after the cluster's creation and after the preload.
const preparationStepCount = 3

func (run *run) generateOnMachine(ctx context.Context, barrier *barrier, temporaryDirectory string, report reportFunc) error {
	for _, runStep := range [preparationStepCount]func() error{
		func() error { return nil },
		func() error { return run.createCluster(ctx) },
		func() error { return run.prepareCluster(ctx, temporaryDirectory) },
	} {
		if err := runStep(); err != nil {
			return err
		}
		if err := barrier.waitForMachines(); err != nil {
			return err
		}
	}
	return run.measureSteps(barrier, func(step *stepRun) (*loadResult, error) { return step.generateStep(ctx, barrier) }, report)
}

// createCluster acts on the first generator. It splits the shards only once all nodes have joined.
func (run *run) createCluster(ctx context.Context) error {
	defer func() { run.isSplit = true }()
	if run.generatorIndex > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	if err := run.callCluster(ctx, nil, "init"); err != nil {
		return err
	}
	for {
		nodes, err := run.listNodes(ctx)
		if len(nodes) == run.nodeCount {
			_, err = run.writeRows(ctx, "--rate=1", "--duration=1s")
			return err
		}
		if workload.SleepFor(ctx, time.Second) != nil {
			return errors.Join(fmt.Errorf("%d of %d nodes have joined", len(nodes), run.nodeCount), err)
		}
	}
}

func (run *run) serveOnMachine(ctx context.Context, barrier *barrier, temporaryDirectory string, report reportFunc) (err error) {
	process, stop, err := run.startMachineNode(ctx, filepath.Join(temporaryDirectory, "node"))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stop()) }()
	for range preparationStepCount {
		if err := barrier.waitForMachines(); err != nil {
			return err
		}
	}
	if err := run.waitForClones(ctx); err != nil {
		return err
	}
	return run.measureSteps(barrier, func(step *stepRun) (*loadResult, error) { return step.serveStep(ctx, barrier, process) }, report)
}

// startMachineNode starts this machine's node and probe server. stop ends both, and removes dataDirectory.
func (run *run) startMachineNode(ctx context.Context, dataDirectory string) (process *nodeProcess, stop func() error, err error) {
	address := run.machines[run.machineIndex]
	arguments := []string{
		"start", "--data-dir=" + dataDirectory, "--listen=" + getListenAddress(address), "--advertise=" + address,
		"--join=" + run.endpoints, fmt.Sprint("--zone=zone-", run.machineIndex%zoneCount),
	}
	if run.certificateDirectory == "" {
		arguments = append(arguments, "--insecure")
	}
	if run.nodeMemoryMiB != 0 {
		arguments = append(arguments, fmt.Sprintf("--memory=%dMiB", run.nodeMemoryMiB))
	}
	logFile, err := os.Create(dataDirectory + ".log")
	if err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", getListenAddress(run.probeAddresses[run.machineIndex]))
	if err != nil {
		return nil, nil, errors.Join(err, logFile.Close())
	}
	process = &nodeProcess{executable: run.executable, newCommand: func() *exec.Cmd {
		command := newCommand(context.WithoutCancel(ctx), run.serverCores,
			slices.Concat([]string{process.executable}, arguments, strings.Fields(run.serverFlags), run.extraServerFlags)...)
		command.Stderr = logFile
		return command
	}}
	if err := process.startProcess(); err != nil {
		return nil, nil, errors.Join(err, listener.Close(), logFile.Close())
	}
	run.nodes = []node{{Address: address, ProcessID: process.command.Process.Pid, DataDirectory: dataDirectory}}
	probeContext, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	group.Go(func() error {
		return probe.Serve(probeContext, listener, run.probeAddresses, run.machineIndex, dataDirectory+".probe")
	})
	return process, func() error {
		cancel()
		err := process.killProcess()
		if err != nil {
			err = errors.Join(err, run.keepFailureReport(map[string][]byte{}))
		}
		return errors.Join(err, group.Wait(), logFile.Close(), os.RemoveAll(dataDirectory))
	}, nil
}

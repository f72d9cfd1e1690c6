package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wilvane/tidemark/benchmarks/probe"
)

// probeServerCommand, as the first argument, runs serveProbes.
const probeServerCommand = "serve-probes"

// serveProbes answers on the listening socket that is the standard input. Its arguments are those of probe.Serve.
func serveProbes(ctx context.Context, arguments []string) error {
	if len(arguments) != 3 {
		return fmt.Errorf("%s has the arguments %q, expected ADDRESSES INDEX PATH", probeServerCommand, arguments)
	}
	index, indexError := strconv.ParseUint(arguments[1], 10, 16)
	listener, err := net.FileListener(os.Stdin)
	if err = errors.Join(indexError, err); err != nil {
		return err
	}
	return probe.Serve(ctx, listener, strings.Split(arguments[0], ","), int(index), arguments[2])
}

// startLocalProbes runs a probe server for each local node, as a process on the servers' cores, until stop is called.
func (run *run) startLocalProbes(ctx context.Context) (stop func() error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	var sockets []*os.File
	for range run.nodes {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		socket, err := listener.File()
		if err = errors.Join(err, listener.Close()); err != nil {
			return nil, err
		}
		sockets, run.probeAddresses = append(sockets, socket), append(run.probeAddresses, listener.Addr().String())
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for index, node := range run.nodes {
		command := newCommand(ctx, run.serverCores, executable, probeServerCommand, strings.Join(run.probeAddresses, ","),
			strconv.Itoa(index), filepath.Clean(node.DataDirectory)+".probe")
		command.Stdin = sockets[index]
		group.Go(func() error {
			defer sockets[index].Close()
			if err := command.Run(); ctx.Err() == nil {
				return fmt.Errorf("probe server %d ended early: %w", index, err)
			}
			return nil
		})
	}
	return func() error {
		cancel()
		return group.Wait()
	}, nil
}

// watchWithProbes makes watcher send the probes during the measured time. stop returns their samples.
func (run *run) watchWithProbes(ctx context.Context, watcher *progressWatcher) (stop func() probe.Samples, err error) {
	// A p99 needs hundreds of samples from each machine, but the probes must remain a small part of the servers' syncs.
	const minProbesPerSecond, totalProbesPerSecond = 7, 35
	connectionContext, closeConnections := context.WithCancel(ctx)
	client, err := probe.Dial(connectionContext, run.probeAddresses)
	if err != nil {
		closeConnections()
		return nil, err
	}
	var samples probe.Samples
	var group errgroup.Group
	ctx, cancel := context.WithCancel(ctx)
	watcher.onEnd = append([]func(){cancel}, watcher.onEnd...)
	watcher.onStart = append(watcher.onStart, func() {
		group.Go(func() error {
			samples = client.CollectSamples(ctx, max(minProbesPerSecond, totalProbesPerSecond/float64(run.generatorCount)))
			return nil
		})
	})
	return func() probe.Samples {
		defer closeConnections()
		cancel()
		_ = group.Wait() // The goroutine returns no error.
		return samples
	}, nil
}

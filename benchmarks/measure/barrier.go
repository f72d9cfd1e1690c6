package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"time"

	"github.com/wilvane/tidemark/internal/workload"
)

// joinTimeout limits the time between the starts of the command on the first machine and on the last.
const joinTimeout = 5 * time.Minute

// barrier keeps the commands of --machines in step, through connections to the first machine.
// A command that ends closes its connections, which fails the next wait of all others.
type barrier struct {
	isFirst     bool
	connections []net.Conn
	decoders    []*json.Decoder
}

// joinBarrier returns once the first machine, which listens on address, has connections to the others. They end with ctx.
func joinBarrier(ctx context.Context, address string, machineIndex, machineCount int) (*barrier, error) {
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	joined, connectionCount := &barrier{isFirst: machineIndex == 0}, 1
	connect := func() (net.Conn, error) {
		for {
			connection, err := (&net.Dialer{}).DialContext(joinContext, "tcp", address)
			if err == nil || workload.SleepFor(joinContext, 100*time.Millisecond) != nil {
				return connection, err
			}
		}
	}
	if joined.isFirst {
		listener, err := net.Listen("tcp", getListenAddress(address))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(joinContext, func() { listener.Close() })
		connect, connectionCount = listener.Accept, machineCount-1
	}
	for len(joined.connections) < connectionCount {
		connection, err := connect()
		if err != nil {
			return nil, fmt.Errorf("%d of %d connections to %s exist: %w", len(joined.connections), connectionCount, address, err)
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		joined.connections, joined.decoders = append(joined.connections, connection), append(joined.decoders, json.NewDecoder(connection))
	}
	return joined, nil
}

// gatherResults waits for all machines. The first one's load then has the results of all. Each learns whether any has a failure.
func (barrier *barrier) gatherResults(load *loadResult) (hasFailure bool, err error) {
	if !barrier.isFirst {
		if err = json.NewEncoder(barrier.connections[0]).Encode(load); err == nil {
			err = barrier.decoders[0].Decode(&hasFailure)
		}
		return hasFailure, barrier.describeError(0, err)
	}
	for index, decoder := range barrier.decoders {
		var other loadResult
		if err := decoder.Decode(&other); err != nil {
			return false, barrier.describeError(index, err)
		}
		load.Machines, load.Intervals = append(load.Machines, other.Machines...), append(load.Intervals, other.Intervals...)
		load.Unreported = append(load.Unreported, other.Unreported...)
		if load.Files == nil {
			load.Files = map[string][]byte{}
		}
		maps.Copy(load.Files, other.Files)
	}
	hasFailure = load.hasFailure()
	for index, connection := range barrier.connections {
		err = errors.Join(err, barrier.describeError(index, json.NewEncoder(connection).Encode(hasFailure)))
	}
	return hasFailure, err
}

func (barrier *barrier) waitForMachines() error {
	_, err := barrier.gatherResults(&loadResult{})
	return err
}

func (barrier *barrier) describeError(connectionIndex int, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the command on %s has ended: %w", barrier.connections[connectionIndex].RemoteAddr(), err)
}

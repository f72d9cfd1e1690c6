package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

const (
	nodeCount       = 7
	history         = 20 * time.Second
	erasureDeadline = 50 * time.Second
	// recoveryTimeout is how long the cluster may take to become healthy after a fault has ended.
	recoveryTimeout = time.Minute
)

// node is one address and data directory. Only the fault injector uses process.
type node struct {
	// Peers connect to proxyAddress.
	address, proxyAddress, directory string
	connection                       *grpc.ClientConn
	// idleConnections hold a client stream each.
	idleConnections chan net.Conn
	process         *exec.Cmd
	exited          chan struct{}
	// id changes when the data directory is wiped.
	id atomic.Uint32
	// restoreTime is the Unix time in nanoseconds at which an old copy last replaced the directory.
	restoreTime atomic.Int64
}

// cluster runs "tidemark start" processes.
type cluster struct {
	binary string
	nodes  []*node
	id     atomic.Uint64
	// hasLargeShard disables balancing, which would split that shard.
	hasLargeShard bool
	// hasFailed is set once the cluster has not recovered from a fault. Nothing is retried after that.
	hasFailed atomic.Bool
	// isolatedIDs, unless nil, are the nodes on one side of a partition.
	isolatedIDs atomic.Pointer[[]uint32]
	// cutLink, unless nil, holds the IDs of two nodes that reach every node but each other.
	cutLink atomic.Pointer[[]uint32]
	// crashCount counts the processes that ended without being killed.
	crashCount atomic.Int64
}

// requireNoError ends the run after a failure of the auditor itself.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// newCluster uses a loopback address of its own. On 127.0.0.1, a node of another cluster could take
// a stopped node's port, and then receive the load and the joins.
func newCluster(binary, directory string, basePort int) *cluster {
	created, host := &cluster{binary: binary}, fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	for index := range nodeCount {
		added := &node{address: fmt.Sprintf("%s:%d", host, basePort+index), directory: filepath.Join(directory, fmt.Sprint("node-", index))}
		added.idleConnections = make(chan net.Conn, 8)
		listener, err := net.Listen("tcp", added.address)
		requireNoError(err)
		proxy, err := net.Listen("tcp", host+":0")
		requireNoError(errors.Join(err, listener.Close()))
		added.proxyAddress = proxy.Addr().String()
		go created.runProxy(proxy, added)
		added.connection, err = grpc.NewClient("passthrough:///"+added.address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithDisableRetry(),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(17<<20)),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: 5 * time.Second}))
		requireNoError(err)
		created.nodes = append(created.nodes, added)
	}
	return created
}

func joinAddresses(nodes []*node) string {
	var addresses []string
	for _, listed := range nodes {
		addresses = append(addresses, listed.address)
	}
	return strings.Join(addresses, ",")
}

func (cluster *cluster) pickNode() *node { return cluster.nodes[rand.IntN(len(cluster.nodes))] }

func (cluster *cluster) startNodes(nodes ...*node) {
	for _, started := range nodes {
		log, err := os.OpenFile(started.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		requireNoError(err)
		process := exec.Command(cluster.binary, "start", "--data-dir", started.directory, "--listen", started.address, "--advertise", started.proxyAddress,
			"--join", joinAddresses(cluster.nodes[:5]), "--split-keys", "t04/,t08/k20,t12/,"+bulkPrefix, "--memory", "128MiB",
			"--history", history.String(), "--erasure-deadline", erasureDeadline.String(), fmt.Sprint("--disable-balancing=", cluster.hasLargeShard))
		process.Stdout, process.Stderr, process.Env = log, log, append(os.Environ(), "GOMAXPROCS=4", "GORACE=halt_on_error=1")
		process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(errors.Join(process.Start(), log.Close()))
		exited := make(chan struct{})
		started.process, started.exited = process, exited
		go func() {
			if _ = process.Wait(); process.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
				cluster.crashCount.Add(1)
			}
			close(exited)
		}()
	}
}

func (node *node) isRunning() bool {
	select {
	case <-node.exited:
		return false
	default:
		return node.process != nil
	}
}

func signalNodes(signal syscall.Signal, nodes ...*node) {
	for _, target := range nodes {
		if target.isRunning() {
			_ = target.process.Process.Signal(signal) // It fails only if the process has just exited.
		}
	}
}

func pauseNodesFor(duration time.Duration, nodes ...*node) {
	signalNodes(syscall.SIGSTOP, nodes...)
	time.Sleep(duration)
	signalNodes(syscall.SIGCONT, nodes...)
}

func killNodes(nodes ...*node) {
	signalNodes(syscall.SIGKILL, nodes...)
	for _, killed := range nodes {
		if killed.process != nil {
			<-killed.exited
		}
		killed.process = nil
	}
}

func pickReplicaNodeID(shard *pb.ShardDescriptor) uint32 {
	return uint32(shard.Replicas[rand.IntN(len(shard.Replicas))].Id)
}

func (node *node) holdsReplica(shard *pb.ShardDescriptor) bool {
	return slices.ContainsFunc(shard.Replicas, func(replica *pb.ReplicaDescriptor) bool { return uint32(replica.Id) == node.id.Load() })
}

// getWitnessPath returns the file that docs/internals/formats/log.md describes.
func (cluster *cluster) getWitnessPath(owner *node) string {
	return fmt.Sprintf("/dev/shm/tidemark-%016x-%d.witness", cluster.id.Load(), owner.id.Load())
}

// removeWitnesses does what a reboot does to them.
func (cluster *cluster) removeWitnesses(nodes ...*node) error {
	var err error
	for _, rebooted := range nodes {
		err = errors.Join(err, os.Remove(cluster.getWitnessPath(rebooted)))
	}
	return err
}

// runCommand runs the command line against the cluster, and decodes its output into result unless that is nil.
func (cluster *cluster) runCommand(result any, arguments ...string) error {
	return cluster.runCommandWithTimeout(10*time.Second, result, arguments...)
}

func (cluster *cluster) runCommandWithTimeout(timeout time.Duration, result any, arguments ...string) error {
	command := exec.Command(cluster.binary, append(arguments, "--output", "json", "--timeout", timeout.String(), "--endpoints", joinAddresses(cluster.nodes))...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("tidemark %s: %w: %s%s", strings.Join(arguments, " "), err, output, &diagnostics)
	}
	if result == nil {
		return nil
	}
	return json.Unmarshal(output, result)
}

func (node *node) getRoutes() (*pb.GetRoutesResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	return pb.NewKeyValueClient(node.connection).GetRoutes(ctx, &pb.GetRoutesRequest{})
}

func (node *node) getStatus() (*pb.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout)
	defer cancel()
	return pb.NewAdminClient(node.connection).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{IncludeReplicas: true})
}

// checkHealth returns nil if every node answers and every shard tolerates two failures.
func (cluster *cluster) checkHealth() error {
	for _, asked := range cluster.nodes {
		if !asked.isRunning() {
			return fmt.Errorf("node %s has exited; see %s.log", asked.address, asked.directory)
		}
		routes, err := asked.getRoutes()
		if err != nil {
			return fmt.Errorf("node %s: %w", asked.address, err)
		}
		cluster.id.Store(routes.ClusterId)
		asked.id.Store(routes.NodeId)
	}
	var status struct {
		ToleratedFailureCount int `json:"tolerated_failure_count"`
	}
	err := cluster.runCommand(&status, "status")
	if err == nil && status.ToleratedFailureCount < 2 {
		err = fmt.Errorf("the cluster tolerates %d failures, expected 2", status.ToleratedFailureCount)
	}
	return err
}

// retryUntilSuccess returns the last error of operation if it keeps failing for timeout.
func (cluster *cluster) retryUntilSuccess(timeout time.Duration, operation func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := operation(); err == nil || time.Now().After(deadline) || cluster.hasFailed.Load() {
			return err
		}
	}
}

// startRepeating calls step until ctx ends.
func startRepeating(ctx context.Context, group *sync.WaitGroup, pause time.Duration, step func()) {
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pause) {
			step()
		}
	})
}

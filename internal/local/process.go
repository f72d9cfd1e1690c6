package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bootstrap"
	"github.com/wilvane/tidemark/internal/dirlock"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/security"
)

const pollInterval = 25 * time.Millisecond

// child is a process that this one started.
type child struct {
	process *os.Process
	// exited is closed after exitState is set.
	exited    chan struct{}
	exitState *os.ProcessState
}

func (child *child) isRunning() bool {
	if child == nil {
		return false
	}
	select {
	case <-child.exited:
		return false
	default:
		return true
	}
}

// Start opens the cluster, starts the nodes that are down and waits until all serve. If it
// fails, it kills the nodes that it started.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err = cluster.StartNodes(ctx, cluster.Nodes...); err == nil {
		err = cluster.WaitUntilAvailable(ctx)
	}
	if err != nil {
		for _, node := range cluster.Nodes {
			if node.child.isRunning() {
				err = errors.Join(err, node.Kill())
			}
		}
		return nil, err
	}
	return cluster, nil
}

// StartNodes starts those of nodes that are down, and waits until all of them are ready.
func (cluster *Cluster) StartNodes(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := cluster.StartProcess(node); err != nil {
			return err
		}
	}
	return cluster.WaitUntilReady(ctx, nodes...)
}

// StartProcess starts the node unless it is running, and does not wait for it.
func (cluster *Cluster) StartProcess(node *Node) error {
	if processID, err := node.GetProcessID(); err != nil || processID != 0 {
		return err
	}
	process, err := cluster.describeProcess(node)
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(node.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(process.Arguments[0], process.Arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = process.Environment, logFile, logFile
	// In a session of its own, the node does not receive the terminal's signals.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !cluster.options.IsDetached {
		command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	started, startError := &child{exited: make(chan struct{})}, make(chan error)
	go func() {
		// The parent-death signal follows the thread that started the process.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		startError <- err
		if err == nil {
			_ = command.Wait()
			started.exitState = command.ProcessState
			close(started.exited)
		}
	}()
	if err := <-startError; err != nil {
		return fmt.Errorf("start the node at %s: %w", node.Address, err)
	}
	started.process, node.child = command.Process, started
	return nil
}

// CreateIfNew does what "tidemark init" does, unless the description names a cluster. So founders
// whose directories were emptied later create none.
func (cluster *Cluster) CreateIfNew(ctx context.Context) error {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if cluster.state.ClusterID != 0 {
		return nil
	}
	connection, err := cluster.Nodes[0].Dial()
	if err != nil {
		return err
	}
	defer connection.Close()
	clusterID, err := bootstrap.CreateCluster(ctx, []grpc.ClientConnInterface{connection}, cluster.state.ReplicationFactor, func(error) error {
		for _, node := range cluster.Nodes {
			if err := node.GetExitError(); err != nil {
				return err
			}
		}
		return nil
	})
	if status.Code(err) == codes.AlreadyExists {
		return nil // The nodes report their cluster's ID once they are ready.
	} else if err != nil {
		return fmt.Errorf("create the cluster (see %s): %w", cluster.Nodes[0].LogPath, err)
	}
	cluster.state.ClusterID = clusterID
	return cluster.writeState()
}

// WaitUntilReady creates a new cluster, waits until each node has joined and verified its replicas
// or is decommissioned, and records its ID. It fails as soon as one of the processes exits.
func (cluster *Cluster) WaitUntilReady(ctx context.Context, nodes ...*Node) error {
	if err := cluster.CreateIfNew(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	statuses := make([]*pb.NodeStatus, len(nodes))
	for index, node := range nodes {
		group.Go(func() (err error) {
			statuses[index], err = node.waitUntilReady(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	for index, node := range nodes {
		cluster.state.ClusterID = identity.ClusterID(statuses[index].ClusterId)
		// Other goroutines may read an ID that does not change.
		if id := identity.NodeID(statuses[index].NodeId); node.ID != id {
			node.ID = id
		}
	}
	return cluster.writeState()
}

func (node *Node) waitUntilReady(ctx context.Context) (*pb.NodeStatus, error) {
	connection, err := node.Dial()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	reason := "it has not answered"
	for {
		if err := node.GetExitError(); err != nil {
			return nil, err
		}
		attemptContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		status, err := pb.NewAdminClient(connection).GetNodeStatus(attemptContext, &pb.GetNodeStatusRequest{OmitCounters: true})
		cancel()
		if processID, _ := node.GetProcessID(); err == nil && int(status.ProcessId) != processID {
			reason = fmt.Sprintf("process %d, which is not this node, listens there", status.ProcessId)
		} else if status.GetIsReady() || err == nil && isDecommissioned(ctx, connection, status.NodeId) {
			return status, nil
		} else if err == nil {
			reason = "its replicas wait for their peers"
		} else if ctx.Err() == nil {
			reason = err.Error()
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return nil, fmt.Errorf("the node at %s is not ready: %s (see %s): %w", node.Address, reason, node.LogPath, err)
		}
	}
}

// isDecommissioned asks the node itself, which is never ready in that state.
func isDecommissioned(ctx context.Context, connection *grpc.ClientConn, nodeID uint32) bool {
	listed, _ := pb.NewFleetClient(connection).ListNodes(ctx, &pb.ListNodesRequest{})
	return slices.ContainsFunc(listed.GetNodes(), func(node *pb.NodeInfo) bool {
		return node.Id == nodeID && node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED
	})
}

// WaitUntilAvailable waits until the directory and every shard have a leader, as seen from the
// first running node.
func (cluster *Cluster) WaitUntilAvailable(ctx context.Context) error {
	index := slices.IndexFunc(cluster.Nodes, func(node *Node) bool {
		processID, _ := node.GetProcessID()
		return processID != 0
	})
	connection, err := cluster.Nodes[max(index, 0)].Dial()
	if err != nil {
		return err
	}
	defer connection.Close()
	reason := "it has not answered"
	for {
		status, err := pb.NewAdminClient(connection).GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
		if status.HasStarted() {
			return nil
		} else if err == nil {
			reason = fmt.Sprintf("%d of %d shards cannot serve, and the directory reports %q", status.UnavailableShardCount, status.ShardCount, status.Directory.Explanation)
		} else if ctx.Err() == nil {
			reason = err.Error()
		}
		if err := sleep(ctx, pollInterval+time.Duration(len(cluster.Nodes))*time.Millisecond); err != nil {
			return fmt.Errorf("the cluster is unavailable: %s: %w", reason, err)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

func (node *Node) usesTLS() bool {
	return node.cluster != nil && node.cluster.state.CertsDirectory != ""
}

// GetURL returns the address of the node's console.
func (node *Node) GetURL() string {
	if node.usesTLS() {
		return "https://" + node.Address + "/"
	}
	return "http://" + node.Address + "/"
}

// Dial returns a gRPC connection to the node, which reconnects promptly after a restart.
func (node *Node) Dial() (*grpc.ClientConn, error) {
	var tlsConfig *tls.Config
	if node.usesTLS() {
		files, err := security.LoadNodeCredentials(node.cluster.state.CertsDirectory)
		if err != nil {
			return nil, err
		}
		tlsConfig = files.NewPeerConfig()
	}
	return recipient.NewChannel(node.Address, tlsConfig,
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: pollInterval, Multiplier: 1.2, MaxDelay: 10 * pollInterval},
			MinConnectTimeout: 5 * time.Second,
		}))
}

// GetProcessID returns the ID of the node's process, or zero if it is down. It asks the kernel
// who holds the data directory, so it never names a process that reused an old ID.
func (node *Node) GetProcessID() (int, error) {
	if node.child.isRunning() {
		return node.child.process.Pid, nil
	}
	return dirlock.FindHolder(node.DataDirectory)
}

// GetExitError describes the end of the process that this Cluster last started for the node, with
// the last lines of its log. It returns nil while that process runs, or if there was none.
func (node *Node) GetExitError() error {
	if node.child == nil || node.child.isRunning() {
		return nil
	}
	const tailLineCount = 5
	content, _ := os.ReadFile(node.LogPath)
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Errorf("the node at %s ended with %s; the last lines of %s are:\n%s", node.Address, node.child.exitState,
		node.LogPath, strings.Join(lines[max(0, len(lines)-tailLineCount):], "\n"))
}

// SendSignal signals the node's process, if it has one: SIGSTOP pauses it, and SIGCONT resumes it.
func (node *Node) SendSignal(signal syscall.Signal) error {
	processID, err := node.GetProcessID()
	if err != nil || processID == 0 {
		return err
	}
	if err := syscall.Kill(processID, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal process %d: %w", processID, err)
	}
	return nil
}

// Kill ends the node with SIGKILL and waits for it.
func (node *Node) Kill() error { return node.endProcess(context.Background(), syscall.SIGKILL) }

// Stop lets the node drain and exit, and kills it if ctx ends first.
func (node *Node) Stop(ctx context.Context) error {
	if node.endProcess(ctx, syscall.SIGTERM, syscall.SIGCONT) != nil {
		return node.Kill()
	}
	return nil
}

func (node *Node) endProcess(ctx context.Context, signals ...syscall.Signal) error {
	for _, signal := range signals {
		if err := node.SendSignal(signal); err != nil {
			return err
		}
	}
	for {
		if processID, err := node.GetProcessID(); err != nil || processID == 0 {
			return err
		}
		if err := sleep(ctx, pollInterval/5); err != nil {
			return err
		}
	}
}

// Kill ends every node with SIGKILL, at nearly the same time, and waits for them.
func (cluster *Cluster) Kill() error { return cluster.forEachNode((*Node).Kill) }

// Stop stops every node.
func (cluster *Cluster) Stop(ctx context.Context) error {
	return cluster.forEachNode(func(node *Node) error { return node.Stop(ctx) })
}

// RemoveWitnesses deletes the nodes' files on tmpfs, as a reboot does. The nodes must be down.
func (cluster *Cluster) RemoveWitnesses() error {
	var highestID identity.NodeID
	for _, node := range cluster.Nodes {
		highestID = max(highestID, node.ID)
	}
	for id := range highestID {
		if err := os.RemoveAll(raftlog.GetWitnessPath(cluster.state.ClusterID, id+1)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveWitness is RemoveWitnesses for one node.
func (cluster *Cluster) RemoveWitness(node *Node) error {
	return os.RemoveAll(raftlog.GetWitnessPath(cluster.state.ClusterID, node.ID))
}

// Destroy kills the nodes, and deletes their witnesses and the cluster's directory.
func (cluster *Cluster) Destroy() error {
	if err := cluster.Kill(); err != nil {
		return err
	}
	return errors.Join(cluster.RemoveWitnesses(), os.RemoveAll(cluster.options.Directory))
}

func (cluster *Cluster) forEachNode(action func(*Node) error) error {
	var group errgroup.Group
	for _, node := range cluster.Nodes {
		group.Go(func() error { return action(node) })
	}
	return group.Wait()
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/local"
)

const statusTimeout = 30 * time.Second

// anyNodeConnection sends each call to the first node that is not down.
type anyNodeConnection struct{ harness *Harness }

func (connection anyNodeConnection) selectConnection() (*grpc.ClientConn, error) {
	harness := connection.harness
	for _, node := range harness.ListOtherNodes() {
		if !harness.isDown(node) {
			return getOrCreate(harness, harness.connections, node, node.Dial)
		}
	}
	return nil, errors.New("every node is down")
}

func (connection anyNodeConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	selected, err := connection.selectConnection()
	if err != nil {
		return err
	}
	return selected.Invoke(ctx, method, request, response, options...)
}

func (connection anyNodeConnection) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	selected, err := connection.selectConnection()
	if err != nil {
		return nil, err
	}
	return selected.NewStream(ctx, description, method, options...)
}

// GetConnection returns a gRPC connection to one node.
func (harness *Harness) GetConnection(node *local.Node) *grpc.ClientConn {
	connection, err := getOrCreate(harness, harness.connections, node, node.Dial)
	harness.RequireNoError(err, "connect to a node")
	return connection
}

// GetNodeStatus returns the node's status, with its replicas and counters.
func (harness *Harness) GetNodeStatus(node *local.Node) (status *pb.NodeStatus) {
	harness.WaitUntil("the node at "+node.Address+" reports its status", statusTimeout, func() (err error) {
		ctx, cancel := context.WithTimeout(harness.Context, statusTimeout)
		defer cancel()
		status, err = pb.NewAdminClient(harness.GetConnection(node)).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{IncludeReplicas: true})
		return err
	})
	return status
}

// SumCounter returns the total of a metric, named without the prefix "tidemark_", over nodes.
func (harness *Harness) SumCounter(name string, nodes ...*local.Node) (total float64) {
	for _, node := range nodes {
		value, found := harness.GetNodeStatus(node).Counters[name]
		if !found {
			harness.Abort("node %d has no counter %q", node.ID, name)
		}
		total += value
	}
	return total
}

// WaitForStatus polls the cluster's status, with all of its shards, until getError returns nil for it.
func (harness *Harness) WaitForStatus(condition string, getError func(*pb.ClusterStatus) error) (status *pb.ClusterStatus) {
	harness.WaitUntil(condition, recoveryTimeout, func() (err error) {
		ctx, cancel := context.WithTimeout(harness.Context, statusTimeout)
		defer cancel()
		if status, err = pb.NewAdminClient(harness.Connection).GetClusterStatus(ctx, &pb.GetClusterStatusRequest{IncludeHealthyShards: true}); err != nil {
			return err
		}
		return getError(status)
	})
	return status
}

// WaitUntilHealthy waits until every shard has a leader, and all of its voters are up and verified.
func (harness *Harness) WaitUntilHealthy() *pb.ClusterStatus {
	return harness.WaitForStatus("every shard is healthy", getHealthError)
}

func getHealthError(status *pb.ClusterStatus) error {
	for _, shard := range append(slices.Clip(status.Shards), status.Directory) {
		if !shard.GetIsAvailable() || len(shard.MissingNodeIds)+len(shard.UnverifiedNodeIds) > 0 {
			return fmt.Errorf("shard %d: %s", shard.GetRoute().GetShard().GetId(), shard.GetExplanation())
		}
	}
	if !status.IsAvailable {
		return errors.New("some keys are in no shard")
	}
	return nil
}

// FindLeader waits until the shard that holds key has a leader that is up, and returns both.
func (harness *Harness) FindLeader(key []byte) (leader *local.Node, descriptor *pb.ShardDescriptor) {
	harness.WaitForStatus(fmt.Sprintf("the shard of key %q has a leader", key), func(status *pb.ClusterStatus) error {
		for _, shard := range status.Shards {
			if descriptor = shard.Route.Shard; !descriptor.GetShardID().IsSystem() && descriptor.GetKeySpan().ContainsKey(key) && shard.IsAvailable {
				if leader = harness.Cluster.FindNode(identity.NodeID(shard.Route.LeaderNodeId)); leader != nil && !harness.isDown(leader) {
					return nil
				}
			}
		}
		return errors.New("it has none")
	})
	return leader, descriptor
}

// FindHottestLeader returns the leader of the shard with the load's hottest channel.
func (harness *Harness) FindHottestLeader() *local.Node {
	leader, _ := harness.FindLeader(harness.Runner.GetHottestChannel().Start)
	return leader
}

// RunCommand runs a tidemark command against the nodes that are up, with stdin as its input, and
// returns its standard output and error together. A non-zero exit code is an *exec.ExitError.
func (harness *Harness) RunCommand(stdin string, arguments ...string) (string, error) {
	executable, err := os.Executable()
	harness.RequireNoError(err, "find this executable")
	var endpoints []string
	for _, node := range harness.ListOtherNodes() {
		if !harness.isDown(node) && len(endpoints) < local.DefaultNodeCount {
			endpoints = append(endpoints, node.Address)
		}
	}
	command := exec.CommandContext(harness.Context, executable, arguments...)
	command.Stdin, command.Env = strings.NewReader(stdin), append(os.Environ(), "TIDEMARK_ENDPOINTS="+strings.Join(endpoints, ","))
	output, err := command.CombinedOutput()
	return string(output), err
}

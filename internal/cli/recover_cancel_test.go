package cli

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wilvane/tidemark/internal/local"
	"github.com/wilvane/tidemark/internal/local/localtest"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/recovery/recoverypb"
)

const interruptedSuccessorID = 7

// killFirstPlanHolder interrupts a recovery of members when only the first has stored the plan, and kills that node.
func killFirstPlanHolder(t *testing.T, members ...*local.Node) (predecessorID uint64) {
	predecessorID = sendRecoveryRequest(t, members[0], &recovery.Request{}).GetClusterID()
	run := &recoverypb.Run{SuccessorId: interruptedSuccessorID, FirstNodeId: uint32(members[0].ID)}
	var reports []*recovery.Report
	for _, node := range members {
		reports = append(reports, sendRecoveryRequest(t, node, &recovery.Request{ClusterId: predecessorID, Freeze: true, Run: run}))
	}
	plan, err := recovery.MakePlan(reports, run.SuccessorId)
	require.NoError(t, err)
	require.Equal(t, run.SuccessorId, sendRecoveryRequest(t, members[0], &recovery.Request{ClusterId: predecessorID, Plan: plan}).GetClusterID())
	require.NoError(t, members[0].Kill())
	return predecessorID
}

func TestCancelWaitsForTheNodeThatMayHaveThePlan(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	cutPower(runner, cluster, cluster.Nodes[:2]...)
	killFirstPlanHolder(t, cluster.Nodes[:2]...)
	require.Contains(t, runner.requireExit(exitUnavailable, "recover", "cancel").stderr, "node 1 does not answer")

	startProcesses(t, cluster, cluster.Nodes[0])
	require.EqualValues(t, interruptedSuccessorID, runRecovery(runner))
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

func TestCancelDoesNotWaitForADestroyedNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{NodeCount: 3})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	predecessorID := killFirstPlanHolder(t, cluster.Nodes...)
	runner.requireExit(exitUnavailable, "recover", "cancel", "--destroyed-nodes", "2")
	require.Contains(t, runner.requireExit(exitSuccess, "recover", "cancel", "--destroyed-nodes", "1").stdout, "Unfroze 2 nodes")
	require.NoError(t, cluster.WaitUntilReady(newUpgradeContext(t), cluster.Nodes[1:]...))
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
	require.Equal(t, predecessorID, runRecovery(runner))
}

// restartingNode fails more calls than a node with a closed port gets.
type restartingNode struct {
	recoverypb.UnimplementedRecoveryServer
	callCount atomic.Int64
}

func (node *restartingNode) Step(context.Context, *recovery.Request) (*recovery.Report, error) {
	if node.callCount.Add(1) <= 2*recoveryAttemptCount {
		return nil, status.Error(codes.Unavailable, "the node is stopping")
	}
	return &recovery.Report{NodeId: 1, ClusterIds: []uint64{1}}, nil
}

func TestRestartingNodeDoesNotCountAsMissing(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	recoverypb.RegisterRecoveryServer(server, new(restartingNode))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	commandRunner{t, []string{"--endpoints", listener.Addr().String()}}.requireExit(exitSuccess, "recover", "cancel", "--timeout", "2m")
}

func TestRecoveryWhoseMemberIsLostAsksForAnother(t *testing.T) {
	t.Parallel()
	cluster := localtest.StartCluster(t, local.Options{})
	runner := newCommandRunner(t, cluster)
	runner.requireExit(exitSuccess, "put", "key", "value")
	killFirstPlanHolder(t, cluster.Nodes...)
	require.NoError(t, cluster.Nodes[4].Kill())
	startProcesses(t, cluster, cluster.Nodes[0])
	require.Contains(t, runner.requireExit(exitUnavailable, "recover", "--yes", "--timeout", "15s").stderr, "needs a recovery too")
	require.NotEqualValues(t, interruptedSuccessorID, runRecovery(runner))
	require.Equal(t, []string{"key=value"}, runner.readRows("get", "key"))
}

package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/env/simenv"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/liveness"
	"github.com/wilvane/tidemark/internal/rpc"
	"github.com/wilvane/tidemark/internal/transport"
)

var (
	echoMethod    = rpc.NewMethod[pb.GetRequest, pb.Row](1)
	unknownMethod = rpc.NewMethod[pb.GetRequest, pb.Row](2)
)

type testNode struct {
	*rpc.Endpoint
	process       *simenv.Process
	network       transport.Transport
	responseDelay time.Duration
}

type outcome struct {
	doneCount int
	key       string
	err       error
}

func startNode(world *simenv.World, id identity.NodeID) *testNode {
	process := world.StartProcess()
	clock := hlc.NewClock(process, time.Second)
	node := &testNode{process: process, network: process.NewTransport(id, "", clock)}
	monitor := liveness.New(liveness.Options{NodeID: id, Loop: process, Transport: node.network, Clock: clock})
	monitor.Watch(3 - id)
	node.Endpoint = rpc.NewEndpoint(rpc.Options{NodeID: id, Loop: process, Transport: node.network, Liveness: monitor})
	echoMethod.Handle(node.Endpoint, func(_ identity.NodeID, request *pb.GetRequest, respond func(*pb.Row)) {
		process.Schedule(node.responseDelay, func() { respond(&pb.Row{Key: request.Key}) })
	})
	return node
}

func startPair() (world *simenv.World, caller, server *testNode) {
	world = simenv.NewWorld(1)
	caller, server = startNode(world, 1), startNode(world, 2)
	world.RunFor(time.Second)
	return world, caller, server
}

func (node *testNode) startCall(method rpc.Method[*pb.GetRequest, *pb.Row], to identity.NodeID, key string) *outcome {
	result := &outcome{}
	method.Call(node.Endpoint, to, &pb.GetRequest{Key: []byte(key)}, 5*time.Second, func(row *pb.Row, err error) {
		*result = outcome{result.doneCount + 1, string(row.GetKey()), err}
	})
	return result
}

func TestCallsCompleteOnceDespiteDuplicates(t *testing.T) {
	world, caller, _ := startPair()
	world.SetConditions(simenv.Conditions{DuplicateProbability: 1, ReorderProbability: 0.5, ReorderDelay: time.Millisecond})
	results := map[string]*outcome{
		"first": caller.startCall(echoMethod, 2, "first"), "bulk": caller.startCall(echoMethod.AsBulk(), 2, "bulk"),
		"local": caller.startCall(echoMethod, 1, "local"),
	}
	require.Zero(t, results["local"].doneCount)
	world.RunFor(10 * time.Second)
	for key, actual := range results {
		require.Equal(t, &outcome{doneCount: 1, key: key}, actual)
	}
	require.Zero(t, caller.GetStats().PendingCount)
}

func TestFailuresNameTheirCause(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(world *simenv.World, server *testNode)
		maxDelay    time.Duration
		expected    error
	}{
		"slow":    {func(*simenv.World, *testNode) {}, 5 * time.Second, rpc.ErrTimeout},
		"killed":  {func(_ *simenv.World, server *testNode) { server.process.Kill() }, 2 * time.Millisecond, rpc.ErrPeerDown},
		"cut off": {func(world *simenv.World, _ *testNode) { world.SetBlocked(2, 1, true) }, 650 * time.Millisecond, rpc.ErrPeerDown},
		"rebooted": {func(world *simenv.World, server *testNode) {
			server.process.PowerOff()
			startNode(world, 2)
		}, 110 * time.Millisecond, rpc.ErrPeerDown},
	} {
		t.Run(name, func(t *testing.T) {
			world, caller, server := startPair()
			server.responseDelay = 6 * time.Second
			actual := caller.startCall(echoMethod, 2, "key")
			world.RunFor(10 * time.Millisecond)
			test.injectFault(world, server)
			world.RunFor(test.maxDelay)
			require.ErrorIs(t, actual.err, test.expected)
			require.True(t, rpc.MayHaveBeenDelivered(actual.err))
			world.RunFor(10 * time.Second)
			require.Equal(t, 1, actual.doneCount)
		})
	}
}

func TestCallToDownPeerIsNotDelivered(t *testing.T) {
	world, caller, server := startPair()
	world.SetBlocked(2, 1, true)
	world.RunFor(time.Second)
	actual := caller.startCall(echoMethod, 2, "key")
	require.Zero(t, actual.doneCount)
	world.RunFor(10 * time.Millisecond)
	require.ErrorIs(t, actual.err, rpc.ErrNotDelivered)
	require.Zero(t, server.GetStats().ServedCount)
}

func TestUnknownMethodIsRefused(t *testing.T) {
	world, caller, _ := startPair()
	local, remote := caller.startCall(unknownMethod, 1, ""), caller.startCall(unknownMethod, 2, "")
	world.RunFor(10 * time.Millisecond)
	require.ErrorIs(t, local.err, rpc.ErrRefused)
	require.ErrorIs(t, remote.err, rpc.ErrRefused)
}

func TestResponseToEarlierBootIsIgnored(t *testing.T) {
	world, caller, server := startPair()
	server.responseDelay = time.Second
	caller.startCall(echoMethod, 2, "old")
	world.RunFor(10 * time.Millisecond)
	caller.process.PowerOff()
	actual := startNode(world, 1).startCall(echoMethod, 2, "new")
	world.RunFor(2 * time.Second)
	require.Equal(t, &outcome{doneCount: 1, key: "new"}, actual)
}

func TestNotifyRunsTheHandler(t *testing.T) {
	world, caller, server := startPair()
	echoMethod.Notify(caller.Endpoint, 2, &pb.GetRequest{})
	world.RunFor(10 * time.Millisecond)
	require.Equal(t, uint64(1), server.GetStats().ServedCount)
	require.Equal(t, rpc.Stats{}, caller.GetStats())
}

func FuzzReceiveMessage(f *testing.F) {
	f.Add([]byte("\x01\x01\x07\x00\x00\x00\x00\x00\x00\x00\x0a\x01k"))
	f.Add([]byte("\x01\x01\x07\x00\x00\x00\x00\x00\x00\x00\x0a\x7f"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		world, caller, _ := startPair()
		caller.network.Send(2, transport.ChannelRPC, payload)
		actual := caller.startCall(echoMethod, 2, "key")
		world.RunFor(10 * time.Millisecond)
		require.Equal(t, &outcome{doneCount: 1, key: "key"}, actual)
	})
}

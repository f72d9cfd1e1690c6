package client

import (
	"cmp"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
)

const (
	testTimestamp = uint64(hlc.MinValidTimestamp) + 1000
	testTimeout   = 20 * time.Second
)

// scriptedCluster is three gRPC servers with one shard, whose responses a test chooses.
type scriptedCluster struct {
	servers   map[uint32]*grpc.Server
	addresses []*pb.NodeAddress

	mutex      sync.Mutex
	leader     uint32
	term       uint64
	apiVersion uint32
	// script runs under mutex on the leader, and for requests that are not direct. It returns nil
	// to leave a request unanswered.
	script func(node uint32, request *pb.Request) *pb.Response
	// silentNode answers no request for routes, and silentPollCount counts those on its stream.
	silentNode, silentPollCount uint32
	followerRefusalCount        int
	// Each of routeRequestCount calls of GetRoutes takes routeDelay.
	routeRequestCount int
	routeDelay        time.Duration
	// deposedNode knows of no leader and of no later term, and refuses every request on its stream.
	deposedNode uint32
	// writes holds the writes that reached script.
	writes []*pb.WriteRequest
}

type scriptedNode struct {
	pb.UnimplementedKeyValueServer
	cluster *scriptedCluster
	id      uint32
}

func startScriptedCluster(t *testing.T, script func(node uint32, request *pb.Request) *pb.Response) *scriptedCluster {
	t.Helper()
	return serveScript(t, script, func() (net.Listener, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener, listener.Addr().String()
	})
}

func serveScript(t *testing.T, script func(uint32, *pb.Request) *pb.Response, listen func() (net.Listener, string)) *scriptedCluster {
	cluster := &scriptedCluster{servers: map[uint32]*grpc.Server{}, leader: 1, term: 1, apiVersion: pb.APIVersion, script: script}
	for id := uint32(1); id <= 3; id++ {
		listener, address := listen()
		server := grpc.NewServer(grpc.MaxRecvMsgSize(pb.MaxMessageBytes))
		pb.RegisterKeyValueServer(server, &scriptedNode{cluster: cluster, id: id})
		cluster.servers[id] = server
		cluster.addresses = append(cluster.addresses, &pb.NodeAddress{NodeId: id, Address: address})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
	}
	return cluster
}

func (cluster *scriptedCluster) dial(t *testing.T, options Options) *Client {
	t.Helper()
	options.Endpoints = append(options.Endpoints, cluster.addresses[2].Address)
	options.UsesGRPCStream = true
	options.CutoffTimeout = cmp.Or(options.CutoffTimeout, pb.MaxCutoffTimeout) // A busy machine can exceed the default.
	client, err := Dial(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, client.Close())
		require.Zero(t, client.pendingCalls.Load())
		require.Zero(t, client.pendingBytes.Load())
	})
	return client
}

func (cluster *scriptedCluster) electLeader(node uint32) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.leader = node
	cluster.term++
}

// waitForWrites returns the writes that reached the script, once there are at least count.
func (cluster *scriptedCluster) waitForWrites(t *testing.T, count int) (writes []*pb.WriteRequest) {
	t.Helper()
	require.Eventually(t, func() bool {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		writes = cluster.writes
		return len(writes) >= count
	}, testTimeout, time.Millisecond)
	return writes
}

// getRoutes needs the mutex.
func (cluster *scriptedCluster) getRoutes() []*pb.Route {
	descriptor := &pb.ShardDescriptor{Id: 2, Generation: 1, Replicas: []*pb.ReplicaDescriptor{{Id: 1}, {Id: 2}, {Id: 3}}}
	return []*pb.Route{{Shard: descriptor, LeaderNodeId: cluster.leader, Term: cluster.term}}
}

func (node *scriptedNode) GetRoutes(ctx context.Context, _ *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	cluster := node.cluster
	cluster.mutex.Lock()
	cluster.routeRequestCount++
	delay := cluster.routeDelay
	cluster.mutex.Unlock()
	time.Sleep(delay)
	cluster.mutex.Lock()
	if node.id == cluster.silentNode {
		cluster.mutex.Unlock()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	defer cluster.mutex.Unlock()
	return &pb.GetRoutesResponse{
		Routes: cluster.getRoutes(), Nodes: cluster.addresses, NodeId: node.id, ClusterId: 7, ApiVersion: cluster.apiVersion,
	}, nil
}

func (node *scriptedNode) Stream(stream pb.KeyValue_StreamServer) error {
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		var responses []*pb.Response
		for _, request := range batch.Requests {
			if response := node.serve(request); response != nil {
				response.Tag = request.Tag
				responses = append(responses, response)
			}
		}
		if len(responses) > 0 {
			if err := stream.Send(&pb.ResponseBatch{Responses: responses}); err != nil {
				return err
			}
		}
	}
}

func (node *scriptedNode) serve(request *pb.Request) *pb.Response {
	cluster := node.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if failure := request.Validate(); failure != nil {
		return &pb.Response{Error: failure}
	}
	if node.id == cluster.deposedNode {
		leaderless := []*pb.Route{{Shard: cluster.getRoutes()[0].Shard, Term: 1}}
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: leaderless}}
	}
	if request.GetRoute != nil {
		if node.id == cluster.silentNode {
			cluster.silentPollCount++
			return nil
		}
		return &pb.Response{GetRoute: &pb.GetRouteResponse{Route: cluster.getRoutes()[0]}}
	}
	if request.Direct && node.id != cluster.leader && request.GetSession() == nil {
		cluster.followerRefusalCount++
		return &pb.Response{Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: cluster.getRoutes()}}
	}
	if request.Write != nil {
		cluster.writes = append(cluster.writes, request.Write)
	}
	return cluster.script(node.id, request)
}

func acknowledgeWrite(_ uint32, request *pb.Request) *pb.Response {
	return &pb.Response{Write: &pb.WriteResponse{CommitTimestamp: testTimestamp + request.Write.Id.Sequence, Cutoff: request.Write.Cutoff}}
}

func newRefusal(code pb.ErrorCode) *pb.Response {
	return &pb.Response{Error: &pb.Error{Code: code, Message: code.String(), Timestamp: testTimestamp}}
}

// startPut returns a channel that gets the error of an asynchronous put.
func startPut(ctx context.Context, client *Client) <-chan error {
	var batch Batch
	batch.Put([]byte("key"), []byte("value"))
	result := make(chan error, 1)
	client.WriteAsync(ctx, &batch, func(_ WriteResult, err error) { result <- err })
	return result
}

package client

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recipient"
)

// recordingCluster is one shard that records its requests. It runs in virtual time.
type recordingCluster struct {
	// ancestry ends with the cluster's own ID.
	ancestry []uint64
	leader   uint32
	// isUnanswered selects the requests that get no response. It may be nil.
	isUnanswered func(proto.Message) bool

	mutex    sync.Mutex
	requests []proto.Message
}

// recordRequest reports whether request gets a response.
func (cluster *recordingCluster) recordRequest(request proto.Message) bool {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	cluster.requests = append(cluster.requests, request)
	return cluster.isUnanswered == nil || !cluster.isUnanswered(request)
}

func (cluster *recordingCluster) listRequests() []proto.Message {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.Clone(cluster.requests)
}

// getRoute gives a successor a lower generation and term than its predecessor.
func (cluster *recordingCluster) getRoute() *pb.Route {
	number := uint64(100 - len(cluster.ancestry))
	descriptor := &pb.ShardDescriptor{Id: 2, Generation: number, Replicas: []*pb.ReplicaDescriptor{{Id: 1}, {Id: 2}, {Id: 3}}}
	return &pb.Route{Shard: descriptor, LeaderNodeId: cluster.leader, Term: number}
}

type recordingNode struct {
	pb.UnimplementedKeyValueServer
	pb.UnimplementedPurgesServer
	pb.UnimplementedFeedServer
	*recordingCluster
	id uint32
}

func formatNodeAddress(node uint32) string { return fmt.Sprintf("node%d.invalid:7400", node) }

func (node *recordingNode) checkRecipient(ctx context.Context) error {
	own := recipient.Identity{ClusterID: identity.ClusterID(node.ancestry[len(node.ancestry)-1]), NodeID: identity.NodeID(node.id)}
	if failure := recipient.CheckCall(ctx, own); failure != nil {
		return failure
	}
	return nil
}

func (node *recordingNode) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	lastIndex := len(node.ancestry) - 1
	response := &pb.GetRoutesResponse{Routes: []*pb.Route{node.getRoute()}, NodeId: node.id, ApiVersion: pb.APIVersion,
		ClusterId: node.ancestry[lastIndex], PredecessorClusterIds: node.ancestry[:lastIndex]}
	for id := uint32(1); id <= 3; id++ {
		response.Nodes = append(response.Nodes, &pb.NodeAddress{NodeId: id, Address: formatNodeAddress(id)})
	}
	return response, nil
}

func (node *recordingNode) GetFence(context.Context, *pb.GetFenceRequest) (*pb.Fence, error) {
	return &pb.Fence{Token: testTimestamp}, nil
}

func (node *recordingNode) interceptCall(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := node.checkRecipient(ctx); err != nil {
		return nil, err
	}
	if _, isRoutes := request.(*pb.GetRoutesRequest); !isRoutes && !node.recordRequest(request.(proto.Message)) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return handle(ctx, request)
}

func (node *recordingNode) Stream(stream pb.KeyValue_StreamServer) error {
	for err := node.checkRecipient(stream.Context()); ; {
		var batch *pb.RequestBatch
		if err == nil {
			batch, err = stream.Recv()
		}
		if err != nil {
			return err
		}
		for _, request := range batch.Requests {
			if request.GetRoute != nil || node.recordRequest(request) {
				err = stream.Send(&pb.ResponseBatch{Responses: []*pb.Response{node.makeResponse(request)}})
			}
		}
	}
}

// makeResponse gives a latest scan a first page of one row, and a claim no commit.
func (node *recordingNode) makeResponse(request *pb.Request) *pb.Response {
	response := &pb.Response{Tag: request.Tag}
	switch {
	case request.GetRoute != nil:
		response.GetRoute = &pb.GetRouteResponse{Route: node.getRoute()}
	case request.Direct && node.id != node.leader && request.Write != nil:
		response.Error = &pb.Error{Code: pb.ErrorCode_ERROR_CODE_NOT_LEADER, Routes: []*pb.Route{node.getRoute()}}
	case request.GetTimestamp != nil:
		response.GetTimestamp = &pb.GetTimestampResponse{Timestamp: testTimestamp}
	case request.Scan != nil:
		response.Scan = &pb.ScanPage{ReadTimestamp: testTimestamp}
		if request.Scan.ReadTimestamp == 0 {
			response.Scan.RemainingSpan, response.Scan.RowCount = NewPrefixSpan([]byte("ab")).toProto(), 1
			response.Scan.EncodedRows, _ = (&pb.ScanResponse{Rows: []*pb.Row{{Key: []byte("aa"), Value: make([]byte, pb.MaxPageBytes)}}}).MarshalVT()
		}
		if request.Scan.KeysOnly {
			response.Scan.EncodedRows, response.Scan.RowCount = nil, 0
		}
	case request.Write.GetPurge().GetClaimsOnly():
		response.Write = &pb.WriteResponse{Cutoff: request.Write.Cutoff}
	default:
		response.Write = &pb.WriteResponse{CommitTimestamp: testTimestamp}
	}
	return response
}

// virtualNetwork holds the server at the address of each of three nodes.
type virtualNetwork struct {
	t         *testing.T
	servers   map[uint32]*grpc.Server
	listeners sync.Map
}

func newVirtualNetwork(t *testing.T, cluster *recordingCluster) *virtualNetwork {
	network := &virtualNetwork{t: t, servers: map[uint32]*grpc.Server{}}
	network.restartNodes(cluster, 1, 2, 3)
	return network
}

// restartNodes makes nodes members of cluster, and the first of them its leader.
func (network *virtualNetwork) restartNodes(cluster *recordingCluster, nodes ...uint32) *recordingCluster {
	cluster.leader = nodes[0]
	for _, id := range nodes {
		node, listener := &recordingNode{recordingCluster: cluster, id: id}, bufconn.Listen(1<<20)
		server := grpc.NewServer(grpc.UnaryInterceptor(node.interceptCall))
		pb.RegisterKeyValueServer(server, node)
		pb.RegisterPurgesServer(server, node)
		pb.RegisterFeedServer(server, node)
		go func() { _ = server.Serve(listener) }()
		network.t.Cleanup(server.Stop)
		network.listeners.Store(formatNodeAddress(id), listener)
		if previous := network.servers[id]; previous != nil {
			defer previous.Stop()
		}
		network.servers[id] = server
	}
	return cluster
}

func (network *virtualNetwork) tryDial(options Options) (*Client, error) {
	options.Endpoints, options.CutoffTimeout = []string{formatNodeAddress(1), formatNodeAddress(2), formatNodeAddress(3)}, time.Minute
	options.DialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		listener, _ := network.listeners.Load(address)
		return listener.(*bufconn.Listener).DialContext(ctx)
	})}
	return Dial(network.t.Context(), options)
}

func (network *virtualNetwork) dialClient(options Options) *Client {
	client, err := network.tryDial(options)
	require.NoError(network.t, err)
	network.t.Cleanup(func() {
		require.NoError(network.t, client.Close())
		require.Zero(network.t, client.pendingCalls.Load())
	})
	return client
}

func newRecordingCluster(ancestry ...uint64) *recordingCluster {
	return &recordingCluster{ancestry: ancestry}
}

// isLastStep selects the requests that carry an ID, a cutoff, a fence or a timestamp from an earlier step, except for claims.
func isLastStep(message proto.Message) bool {
	switch request := message.(type) {
	case *pb.GetFenceRequest:
		return false
	case *pb.Request:
		return request.Write != nil && !request.Write.Purge.GetClaimsOnly() || request.Scan.GetReadTimestamp() != 0
	}
	return true
}

func TestOpenCallsFailAndSendNothingToTheSuccessor(t *testing.T) {
	span := NewPrefixSpan([]byte("a"))
	purgeWith := func(configure func(*Batch)) func(context.Context, *Client) error {
		return func(ctx context.Context, client *Client) error {
			var batch Batch
			batch.DeleteRange(span)
			configure(&batch)
			result, err := client.Write(ctx, &batch)
			if result.Cutoff != 0 {
				return fmt.Errorf("the result has the predecessor's cutoff %d", result.Cutoff)
			}
			return err
		}
	}
	getError := func(_ any, err error) error { return err }
	for name, test := range map[string]struct {
		expected error
		runCall  func(context.Context, *Client) error
	}{
		"put":          {ErrOutcomeUnknown, func(ctx context.Context, client *Client) error { return <-startPut(ctx, client) }},
		"purge":        {ErrOutcomeUnknown, purgeWith(func(*Batch) {})},
		"named purge":  {ErrOutcomeUnknown, purgeWith(func(batch *Batch) { batch.SetPurgeName("job") })},
		"sealed purge": {ErrOutcomeUnknown, purgeWith(func(batch *Batch) { batch.SetPurgeName("job"); batch.SealSpans() })},
		"hold":         {ErrOutcomeUnknown, func(ctx context.Context, client *Client) error { return getError(client.ReleaseHold(ctx, "case")) }},
		"erasure":      {ErrUnavailable, func(ctx context.Context, client *Client) error { return getError(client.WaitForErasure(ctx, "id")) }},
		"count": {ErrUnavailable, func(ctx context.Context, client *Client) error {
			return getError(client.CountRows(ctx, span, ReadOptions{}))
		}},
		"page": {ErrUnavailable, func(ctx context.Context, client *Client) error {
			return getError(client.ScanPage(ctx, span, ScanOptions{KeysOnly: true}))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				predecessor := &recordingCluster{ancestry: []uint64{7}, isUnanswered: isLastStep}
				network := newVirtualNetwork(t, predecessor)
				client, result := network.dialClient(Options{}), make(chan error)
				go func() { result <- test.runCall(t.Context(), client) }()
				time.Sleep(100 * time.Millisecond)
				require.True(t, slices.ContainsFunc(predecessor.listRequests(), isLastStep))

				successor := network.restartNodes(newRecordingCluster(7, 8), 2, 1, 3)
				err := <-result
				require.ErrorIs(t, err, ErrClusterReplaced)
				require.ErrorIs(t, err, test.expected)
				time.Sleep(time.Minute)
				require.Empty(t, successor.listRequests())
				require.NoError(t, <-startPut(t.Context(), client))
			})
		})
	}
}

func TestIdleClientFollowsTheSuccessorWithoutThePredecessorsTimestamps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network := newVirtualNetwork(t, newRecordingCluster(7))
		client := network.dialClient(Options{ClusterID: 7})
		boundContext := client.BindContext(t.Context())
		require.NoError(t, <-startPut(boundContext, client))
		scanner := client.Scan(t.Context(), NewPrefixSpan([]byte("a")), ScanOptions{})
		for _, err := range scanner.All() {
			require.NoError(t, err)
		}

		successor := network.restartNodes(newRecordingCluster(7, 8, 9), 3, 1, 2)
		time.Sleep(time.Second)
		require.EqualValues(t, 9, client.GetClusterID())
		require.ErrorIs(t, <-startPut(boundContext, client), ErrClusterReplaced)
		var scanError error
		for _, err := range scanner.All() {
			scanError = err
		}
		require.ErrorIs(t, scanError, ErrClusterReplaced)
		require.NoError(t, <-startPut(t.Context(), client))
		require.Len(t, successor.listRequests(), 1, "the put goes to the new leader at once")
		require.Zero(t, successor.listRequests()[0].(*pb.Request).Write.AfterTimestamp)
	})
}

func TestClientNeverReturnsToAPredecessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network := newVirtualNetwork(t, newRecordingCluster(7))
		client := network.dialClient(Options{})
		require.NoError(t, <-startPut(t.Context(), client))
		network.restartNodes(newRecordingCluster(7, 8), 1, 2)
		time.Sleep(time.Second)
		require.EqualValues(t, 8, client.GetClusterID())

		for _, other := range []*recordingCluster{newRecordingCluster(7), newRecordingCluster(20, 21)} {
			network.restartNodes(other, 1, 2, 3)
			err := <-startPut(t.Context(), client)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Empty(t, other.listRequests())
		}
		network.restartNodes(newRecordingCluster(7, 8), 1, 2)
		require.NoError(t, <-startPut(t.Context(), client))
	})
}

func TestClientStopsAtTwoSuccessors(t *testing.T) {
	for _, interval := range []time.Duration{0, time.Minute} {
		runInVirtualTime(t, func(t *testing.T) {
			network := newVirtualNetwork(t, newRecordingCluster(7))
			client := network.dialClient(Options{})
			require.NoError(t, <-startPut(t.Context(), client))
			first := network.restartNodes(newRecordingCluster(7, 8), 1, 2, 3)
			time.Sleep(interval)
			second := network.restartNodes(newRecordingCluster(7, 9), 3)
			require.Eventually(t, func() bool { return client.getEndCause(t.Context()) != nil }, 24*time.Hour, time.Second)
			require.ErrorIs(t, <-startPut(t.Context(), client), ErrTwoSuccessors)
			_, err := client.ListHolds(t.Context())
			require.ErrorIs(t, err, ErrTwoSuccessors)
			require.Empty(t, slices.Concat(first.listRequests(), second.listRequests()))
			for _, clusterID := range []uint64{0, 7, 8} {
				_, err = network.tryDial(Options{ClusterID: clusterID})
				require.ErrorContains(t, err, "two successors of cluster 7")
			}
		})
	}
}

func TestDialPrefersTheSuccessor(t *testing.T) {
	for node := uint32(1); node <= 3; node++ {
		runInVirtualTime(t, func(t *testing.T) {
			network := newVirtualNetwork(t, newRecordingCluster(7))
			network.restartNodes(newRecordingCluster(7, 8), node)
			for _, clusterID := range []uint64{0, 7, 8} {
				require.EqualValues(t, 8, network.dialClient(Options{ClusterID: clusterID}).GetClusterID())
			}
		})
	}
}

func TestStopsAtSuccessorFailsEveryLaterCall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network := newVirtualNetwork(t, newRecordingCluster(7))
		client := network.dialClient(Options{StopsAtSuccessor: true})
		successor := network.restartNodes(newRecordingCluster(7, 8), 1, 2, 3)
		for range 2 {
			require.ErrorIs(t, <-startPut(t.Context(), client), ErrClusterReplaced)
		}
		require.Empty(t, successor.listRequests())
	})
}

package data

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/wilvane/tidemark/client"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/server/guard"
)

// modelNode runs the real admission for real clients, in virtual time. Its loop takes receiveTime for each request that
// arrives and serveTime for each that starts, and answers at the end of the cycle.
type modelNode struct {
	pb.UnimplementedKeyValueServer
	env.Loop
	startTime              time.Time
	listener               *bufconn.Listener
	receiveTime, serveTime time.Duration
	appliedCount           atomic.Int64
	wake                   chan struct{}

	mutex  sync.Mutex
	posted []func()

	// These belong to the loop.
	controller                          *admission.Controller
	cycleStartTime, cycleTime, busyTime time.Duration
	// answers are those of the requests that the cycle has started.
	answers   []func()
	responses map[*modelStream][]*pb.Response
}

type modelStream struct {
	pb.KeyValue_StreamServer
	source admission.Source
}

// runModel gives test a node that serves peakRate requests per second.
func runModel(t *testing.T, peakRate int, test func(*testing.T, *modelNode)) {
	// With parallel timers in one bubble, the race detector has aborted on an internal check.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC))) // The clock starts below hlc.MinValidTimestamp.
		requestTime := time.Second / time.Duration(peakRate)
		node := &modelNode{
			listener: bufconn.Listen(16 << 10), receiveTime: requestTime / 10, serveTime: requestTime * 9 / 10,
			startTime: time.Now(), wake: make(chan struct{}, 1), responses: map[*modelStream][]*pb.Response{},
		}
		node.controller = admission.New(admission.Options{Loop: node, MaxQueuedBytes: 32 << 20, GetBusyTime: func() time.Duration { return node.busyTime }})
		server := grpc.NewServer(grpc.StaticStreamWindowSize(16<<20), grpc.StaticConnWindowSize(16<<20), grpc.ForceServerCodecV2(guard.Codec{}))
		pb.RegisterKeyValueServer(server, node)
		var goroutines sync.WaitGroup
		goroutines.Go(func() { _ = server.Serve(node.listener) })
		goroutines.Go(func() { node.runLoop(t.Context()) })
		t.Cleanup(goroutines.Wait)
		t.Cleanup(server.Stop)
		test(t, node)
	})
}

func (node *modelNode) GetMonotonicTime() time.Duration { return time.Since(node.startTime) }

func (node *modelNode) GetCycleTime() time.Duration { return node.cycleStartTime }

// modelTimer belongs to the loop.
type modelTimer struct {
	*time.Timer
	isCancelled bool
}

func (timer *modelTimer) Cancel() {
	timer.Stop()
	timer.isCancelled = true
}

func (node *modelNode) Schedule(delay time.Duration, callback func()) env.Timer {
	timer := &modelTimer{}
	timer.Timer = time.AfterFunc(delay, func() {
		node.Post(func() {
			if !timer.isCancelled {
				callback()
			}
		})
	})
	return timer
}

func (node *modelNode) Post(callback func()) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.posted = append(node.posted, callback)
	if len(node.wake) == 0 {
		node.wake <- struct{}{}
	}
}

func (node *modelNode) runLoop(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-node.wake:
		}
		node.mutex.Lock()
		callbacks := node.posted
		node.posted = nil
		node.mutex.Unlock()
		node.cycleStartTime = node.GetMonotonicTime()
		for _, callback := range callbacks {
			callback()
		}
		time.Sleep(max(node.cycleTime, 2*time.Millisecond)) // That is the tick of a paced loop.
		for _, answer := range node.answers {
			answer()
		}
		for stream, responses := range node.responses {
			_ = stream.Send(&pb.ResponseBatch{Responses: responses, Credit: uint32(node.controller.GetCredit(&stream.source))})
		}
		clear(node.responses)
		node.answers, node.cycleTime, node.busyTime = nil, 0, node.busyTime+node.cycleTime
	}
}

var modelRoute = &pb.Route{Shard: &pb.ShardDescriptor{Id: 2, Generation: 1, Replicas: []*pb.ReplicaDescriptor{{Id: 1}}}, LeaderNodeId: 1, Term: 1}

const modelAddress = "node.invalid:7400"

func (*modelNode) GetRoutes(context.Context, *pb.GetRoutesRequest) (*pb.GetRoutesResponse, error) {
	return &pb.GetRoutesResponse{
		Routes: []*pb.Route{modelRoute}, Nodes: []*pb.NodeAddress{{NodeId: 1, Address: modelAddress}},
		NodeId: 1, ClusterId: 7, ApiVersion: pb.APIVersion,
	}, nil
}

func (node *modelNode) Stream(messages pb.KeyValue_StreamServer) error {
	stream := &modelStream{KeyValue_StreamServer: messages, source: admission.Source{ID: guard.NewConnectionID()}}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		node.Post(func() {
			for _, request := range batch.Requests {
				node.receiveRequest(stream, request)
			}
		})
	}
}

func (node *modelNode) receiveRequest(stream *modelStream, request *pb.Request) {
	node.cycleTime += node.receiveTime
	respond := func(response *pb.Response) {
		if response.Error != nil {
			response = &pb.Response{Error: response.Error}
		}
		response.Tag, node.responses[stream] = request.Tag, append(node.responses[stream], response)
	}
	node.controller.Serve(&stream.source, request, admission.GetRequestBytes(request.SizeVT(), 1), respond, func(request *pb.Request, respond func(*pb.Response)) {
		response := &pb.Response{}
		node.serveRequest(request, response)
		node.answers = append(node.answers, func() { respond(response) })
	})
}

func (node *modelNode) serveRequest(request *pb.Request, response *pb.Response) {
	if request.GetRoute != nil {
		response.GetRoute = &pb.GetRouteResponse{Route: modelRoute}
		return
	}
	node.cycleTime += node.serveTime
	if timestamp := uint64(time.Now().UnixNano()); request.GetTimestamp != nil {
		response.GetTimestamp = &pb.GetTimestampResponse{Timestamp: timestamp}
	} else {
		node.appliedCount.Add(1)
		response.Write = &pb.WriteResponse{CommitTimestamp: timestamp, Cutoff: request.Write.Cutoff}
	}
}

func (node *modelNode) dialClients(t *testing.T, count int) (clients []*client.Client) {
	for range count {
		dialed, err := client.Dial(t.Context(), client.Options{Endpoints: []string{modelAddress}, DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return node.listener.DialContext(ctx) }),
			grpc.WithReadBufferSize(4 << 10), grpc.WithWriteBufferSize(4 << 10),
		}})
		require.NoError(t, err)
		t.Cleanup(func() { _ = dialed.Close() })
		clients = append(clients, dialed)
	}
	return clients
}

// loadPhase records the calls that began in one period.
type loadPhase struct {
	calls        sync.WaitGroup
	mutex        sync.Mutex
	latencies    []time.Duration
	refusedCount int
}

func (phase *loadPhase) startWrite(t *testing.T, sender *client.Client, batch *client.Batch) {
	startTime := time.Now()
	phase.calls.Add(1)
	sender.WriteAsync(t.Context(), batch, func(_ client.WriteResult, err error) {
		defer phase.calls.Done()
		phase.mutex.Lock()
		defer phase.mutex.Unlock()
		if err == nil {
			phase.latencies = append(phase.latencies, time.Since(startTime))
		} else if phase.refusedCount++; !t.Failed() {
			assert.ErrorIs(t, err, client.ErrOverloaded)
		}
	})
}

// waitForP99 waits for the calls of the phase.
func (phase *loadPhase) waitForP99() time.Duration {
	phase.calls.Wait()
	slices.Sort(phase.latencies)
	return phase.latencies[len(phase.latencies)*99/100]
}

func newPutBatch() *client.Batch {
	var batch client.Batch
	batch.Put([]byte("key"), nil)
	return &batch
}

// offerLoad starts rate puts per second, whether or not the earlier ones are answered.
func offerLoad(t *testing.T, clients []*client.Client, rate int, duration time.Duration) *loadPhase {
	phase, batch, startedCount := &loadPhase{}, newPutBatch(), 0
	for elapsed := time.Millisecond; elapsed <= duration; elapsed += time.Millisecond {
		for ; startedCount < rate*int(elapsed.Milliseconds())/1000; startedCount++ {
			phase.startWrite(t, clients[startedCount%len(clients)], batch)
		}
		time.Sleep(time.Millisecond)
	}
	return phase
}

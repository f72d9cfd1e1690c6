package simulation

import (
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// client sends requests as the Go client does, with the same routing and retry policy. It lives
// outside every process, so partitions do not separate it from a stale leader.
type client struct {
	cluster *cluster
	id      uint64
	// user is nil for a client that may do anything.
	user *user
	// isDirect makes it send writes and gets to leaders, instead of through any node's coordinator.
	isDirect                bool
	timeout, attemptTimeout time.Duration
	// clockOffset is added to the timestamps of its request IDs.
	clockOffset time.Duration
	sequencer   routing.Sequencer
	routes      *routing.Cache
}

var errNoResponse = errors.New("no response")

func (cluster *cluster) newClient(isDirect bool, timeout time.Duration) *client {
	created := &client{
		cluster: cluster, id: cluster.random.Uint64() | 1, isDirect: isDirect, routes: routing.NewCache(),
		timeout: timeout, attemptTimeout: timeout / 4,
	}
	for _, descriptor := range cluster.founding.GetDescriptors()[1:] {
		created.routes.Update(&pb.Route{Shard: descriptor})
	}
	return created
}

// sendAttempt delivers request to target, and calls done once, with the response or a transport error.
func (client *client) sendAttempt(target *machine, request *pb.Request, done func(*pb.Response)) {
	done = client.attachUser(request, done)
	cluster, id, isDone, issuedTimestamp := client.cluster, target.id, false, client.cluster.history.highestTimestamp
	finish := func(response *pb.Response) {
		if !isDone {
			isDone = true
			cluster.checkTimestamps(request, response, issuedTimestamp)
			done(response)
		}
	}
	fail := func(mayBeDelivered bool) {
		finish(&pb.Response{Error: routing.NewTransportError(id, errNoResponse, mayBeDelivered)})
	}
	if failure := request.Validate(); failure != nil {
		cluster.reportFailure("the simulation made an invalid request %v: %v", request, failure)
	}
	timer := cluster.world.Schedule(client.attemptTimeout, func() { fail(true) })
	// Both sides get their own copy, as over a network.
	encoded, _ := request.MarshalVT()
	cluster.world.Schedule(client.drawLatency(), func() {
		process, server, received := target.process, target.node, &pb.Request{}
		if server == nil || received.UnmarshalVT(encoded) != nil {
			fail(false)
			return
		}
		target.onStop = append(target.onStop, func() { fail(true) })
		responseCount := 0
		process.Post(func() {
			cluster.serveThroughGate(target, received, func(response *pb.Response) {
				if responseCount++; responseCount > 1 {
					cluster.reportFailure("node %d responded twice to %v", id, request)
				}
				if !process.IsAlive() || cluster.isFaultPhase() && cluster.random.Float64() < cluster.responseLoss {
					return
				}
				cluster.world.Trace(uint64(response.SizeVT()) ^ response.Write.GetCommitTimestamp())
				cluster.world.Schedule(client.drawLatency(), func() {
					timer.Cancel()
					finish(response)
				})
				if response.Write != nil {
					cluster.injectFaultSoon(target, 0.01)
				}
			})
		})
	})
}

// drawLatency sometimes delays a message beyond its attempt, so that it arrives after a retry.
func (client *client) drawLatency() time.Duration {
	cluster := client.cluster
	if cluster.isFaultPhase() && cluster.random.Float64() < cluster.responseLoss/4 {
		return drawDuration(cluster.random, time.Millisecond, time.Second)
	}
	return drawDuration(cluster.random, 10*time.Microsecond, 500*time.Microsecond)
}

// call is one request with its retries.
type call struct {
	client   *client
	request  *pb.Request
	deadline time.Duration
	retry    routing.Retry
	done     func(*pb.Response)
}

// startCall retries request until deadline, unless it is a write without an ID. An error passed to
// done holds for all attempts.
func (client *client) startCall(request *pb.Request, deadline time.Duration, done func(*pb.Response)) {
	(&call{client: client, request: request, deadline: deadline, done: done}).makeAttempt()
}

// findRoute returns nil unless the request can go directly to a leader.
func (call *call) findRoute() *pb.Route {
	routes, write, get := call.client.routes, call.request.Write, call.request.Get
	switch {
	case !call.client.isDirect:
	case write.GetId() != nil && (write.Cutoff != 0 || len(write.RangeDeletes) == 0):
		return routes.Find(write.GetHomeKey())
	case get != nil && get.ReplicaNodeId == 0:
		return routes.Find(get.Key)
	}
	return nil
}

func (call *call) makeAttempt() {
	cluster := call.client.cluster
	target := cluster.findMachine(call.retry.SelectNode(call.findRoute(), func(identity.NodeID) bool { return true }))
	if call.request.Direct = target != nil; target == nil {
		target = drawElement(cluster.random, cluster.machines...)
	}
	call.client.sendAttempt(target, call.request, call.handleResponse)
}

func (call *call) handleResponse(response *pb.Response) {
	if response.Error == nil {
		call.done(response)
		return
	}
	cluster, write := call.client.cluster, call.request.Write
	call.client.routes.UpdateAll(response.Error.Routes)
	if !call.retry.RecordFailure(response.Error) || cluster.getTime() >= call.deadline || write != nil && write.Id == nil {
		call.done(&pb.Response{Error: call.retry.GetFinalError(write != nil)})
		return
	}
	cluster.counts["client retries"]++
	// Retries are less frequent than the Go client's, because they would dominate the cost of a run.
	cluster.world.Schedule(8*call.retry.GetBackoff(call.findRoute(), cluster.random.Float64()), call.makeAttempt)
}

// sendWrite gives write a request ID, and a new one after each abort.
func (client *client) sendWrite(write *pb.WriteRequest, deadline time.Duration, done func(*pb.Response)) {
	write.Id = &pb.RequestId{ClientId: client.id, Timestamp: uint64(hlc.FromTime(client.cluster.world.GetWallTime().Add(client.clockOffset)))}
	write.Id.Sequence, write.LowestUnansweredSequence = client.sequencer.Issue()
	client.startCall(&pb.Request{Write: write}, deadline, func(response *pb.Response) {
		client.sequencer.Release(write.Id.Sequence)
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_ABORTED && client.cluster.getTime() < deadline {
			client.sendWrite(write, deadline, done)
		} else {
			done(response)
		}
	})
}

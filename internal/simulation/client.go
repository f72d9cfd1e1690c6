package simulation

import (
	"errors"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/recovery"
	"github.com/wilvane/tidemark/internal/routing"
)

// client sends requests as the Go client does, through routing.Call. It lives
// outside every process, so partitions do not separate it from a stale leader.
type client struct {
	cluster *cluster
	id      uint64
	// user is nil for a client that may do anything.
	user *user
	// session is zero for a client without one.
	session clientSession
	// isDirect makes it choose nodes as the Go client does. Otherwise it uses any node's coordinator.
	isDirect                bool
	timeout, attemptTimeout time.Duration
	// clockOffset is added to the timestamps of its request IDs.
	clockOffset time.Duration
	sequencer   routing.Sequencer
	// routes are those of the cluster that plan has founded.
	routes *routing.Cache
	plan   *recovery.Plan
	*routing.Router
	// backoffFactor stretches the backoffs, because retries would otherwise dominate the cost of a run.
	backoffFactor time.Duration
	// pathDelays holds the delay of this client's requests to each node, beyond the network's.
	pathDelays map[identity.NodeID]time.Duration
}

var errNoResponse = errors.New("no response")

func (cluster *cluster) newClient(isDirect bool, timeout time.Duration) *client {
	created := &client{
		cluster: cluster, id: cluster.random.Uint64() | 1, isDirect: isDirect, routes: routing.NewCache(),
		timeout: timeout, attemptTimeout: timeout / 4, backoffFactor: 8,
	}
	created.Router = routing.NewRouter(routing.RouterOptions{
		Loop: cluster.world, Random: cluster.random, SendProbe: created.sendProbe,
		IsUp: func(node identity.NodeID) bool {
			target := cluster.findMachine(node)
			return target != nil && target.node != nil && target.isInCluster()
		},
	})
	for _, descriptor := range cluster.founding.GetDescriptors()[1:] {
		created.routes.Update(&pb.Route{Shard: descriptor})
	}
	return created
}

// followSuccessor replaces the routes of a predecessor.
func (client *client) followSuccessor() {
	if plan := client.cluster.successor.plan; plan != client.plan && plan != nil {
		client.plan, client.routes = plan, routing.NewCache()
		for _, planned := range plan.ListDataShards() {
			client.routes.Update(&pb.Route{Shard: planned.Shard})
		}
		if client.session.token != nil {
			client.startSession()
		}
	}
}

func (client *client) sendProbe(probe *routing.Probe, done func(route *pb.Route, isAnswered bool)) {
	client.cluster.counts["client probes"]++
	target := client.cluster.findMachine(probe.Node)
	if target == nil {
		client.cluster.world.Schedule(0, func() { done(nil, false) })
		return
	}
	client.sendAttempt(target, &pb.Request{GetRoute: &pb.GetRouteRequest{Key: probe.Segment.Span.Start}}, func(response *pb.Response) {
		client.routes.Update(response.GetRoute.GetRoute())
		probe.IsLeaderBusy = response.GetRoute.GetIsLeaderBusy()
		done(response.GetRoute.GetRoute(), response.Error == nil)
	})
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
	if failure := request.Write.RequireCutoff(); failure != nil && cluster.isFaultPhase() {
		cluster.reportFailure("the simulation made the request %v, which a server refuses from every client: %v", request, failure)
	}
	timer := cluster.world.Schedule(client.attemptTimeout, func() { fail(true) })
	// Both sides get their own copy, as over a network.
	encoded, _ := request.MarshalVT()
	cluster.world.Schedule(client.drawLatency()+client.pathDelays[id], func() {
		process, server, received := target.process, target.node, &pb.Request{}
		if server == nil || !target.isInCluster() || received.UnmarshalVT(encoded) != nil {
			fail(false)
			return
		}
		target.onStop = append(target.onStop, func() { fail(true) })
		responseCount := 0
		target.requestCount++
		process.Post(func() {
			cluster.recordCutoffDeadline(request)
			cluster.admitRequest(target, received, func(response *pb.Response) {
				if responseCount++; responseCount > 1 {
					cluster.reportFailure("node %d responded twice to %v", id, request)
				}
				if !process.IsAlive() || cluster.isFaultPhase() && cluster.random.Float64() < cluster.responseLoss {
					return
				}
				cluster.world.Trace(uint64(response.SizeVT()) ^ response.Write.GetCommitTimestamp())
				delay := client.drawLatency()
				if response.Write != nil {
					delay += process.ConsumeCPU(cluster.requestCost)
				}
				cluster.world.Schedule(delay, func() {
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

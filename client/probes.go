package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/routing"
)

// refreshInterval separates requests for the changes of routes and addresses, unless calls need them sooner.
const refreshInterval = time.Minute

// stall is a node that calls under route wait for. node is zero for calls that wait for their next attempt.
type stall struct {
	node  identity.NodeID
	route *pb.Route
}

type probeResult struct {
	probe      *routing.Probe
	route      *pb.Route
	isAnswered bool
	endTime    time.Duration
}

// refresher is the state of the requests for the changes of routes and addresses.
type refresher struct {
	isRunning          atomic.Bool
	startTime, backoff time.Duration
}

// getConnectionsAt returns a view that is valid while the caller holds routeMutex.
func (client *Client) getConnectionsAt(now time.Duration) routing.Connections {
	return &call{client: client, attemptTime: now}
}

// sendProbes reports the stalls of one sweep.
func (monitor *monitor) sendProbes(now time.Duration) {
	client, needsAddresses := monitor.client, monitor.needsRoutes.Swap(false)
	var probes []*routing.Probe
	client.routeMutex.RLock()
	for stall, span := range monitor.stalls {
		node, leader := stall.node, identity.NodeID(stall.route.GetLeaderNodeId())
		isResponsive := func(replica *pb.ReplicaDescriptor) bool {
			return client.connections[replica.GetNode()].isResponsive(now)
		}
		needsAddresses = needsAddresses || leader != 0 && client.connections[leader] == nil || monitor.prober.IsBypassed(leader) ||
			node == 0 && !slices.ContainsFunc(stall.route.GetShard().GetReplicas(), isResponsive)
		if node == 0 && !client.connections[leader].isUp() { // The retries themselves find a new leader, but no faulty path.
			node = leader
		}
		segment := routing.Segment{Span: span, Route: stall.route}
		probes = monitor.prober.ReportStall(probes, node, segment, client.getConnectionsAt(now), now, rand.Float64())
	}
	client.routeMutex.RUnlock()
	clear(monitor.stalls)
	for _, probe := range probes {
		monitor.sendProbe(probe, now)
	}
	monitor.refreshRoutes(needsAddresses, now)
}

func (monitor *monitor) sendProbe(probe *routing.Probe, now time.Duration) {
	client := monitor.client
	client.routeMutex.RLock()
	connection := client.connections[probe.Node]
	client.routeMutex.RUnlock()
	payload, _ := (&pb.Request{GetRoute: &pb.GetRouteRequest{Key: probe.Segment.Span.Start}}).MarshalVT() // It cannot fail.
	sent := &call{client: client, probe: probe, payload: payload, attemptTime: now, retry: routing.Call{Operation: routing.OperationGet}}
	if connection != nil {
		sent.binding = connection.binding
	}
	if connection == nil || connection.enqueue(sent) != nil {
		monitor.finishProbe(sent, nil)
	}
}

// finishProbe runs on any goroutine. response is nil if the node did not answer.
func (monitor *monitor) finishProbe(sent *call, response *pb.Response) {
	route := response.GetGetRoute().GetRoute()
	if route != nil {
		monitor.client.updateRoutes(sent.binding, []*pb.Route{route})
	}
	sent.probe.IsLeaderBusy = response.GetGetRoute().GetIsLeaderBusy()
	monitor.mutex.Lock()
	monitor.probeResults = append(monitor.probeResults, probeResult{sent.probe, route, response != nil, monitor.client.getTime()})
	monitor.mutex.Unlock()
	notifyChannel(monitor.wake)
}

// applyProbeResults reports whether a sweep is due at once.
func (monitor *monitor) applyProbeResults(results []probeResult) (needsSweep bool) {
	if len(results) == 0 {
		return false
	}
	for _, result := range results {
		needsSweep = monitor.prober.FinishProbe(result.probe, result.route, result.isAnswered, result.endTime) || needsSweep
	}
	for _, connection := range monitor.client.listConnections() {
		connection.isBypassed.Store(monitor.prober.IsBypassed(connection.node))
	}
	return needsSweep
}

// refreshRoutes starts a refresh if one is due. Those that calls need back off.
func (monitor *monitor) refreshRoutes(isNeeded bool, now time.Duration) {
	client, refresher := monitor.client, &monitor.refresher
	age := now - refresher.startTime
	if isDue := age >= refreshInterval || isNeeded && age >= refresher.backoff; !isDue || refresher.isRunning.Swap(true) {
		return
	}
	if age > 2*refresher.backoff { // The need has not lasted.
		refresher.backoff = routing.AddJitter(routing.MaxBackoff, rand.Float64())
	} else {
		refresher.backoff = min(2*refresher.backoff, routing.AttemptTimeout)
	}
	refresher.startTime = now
	client.goroutines.Go(func() {
		defer refresher.isRunning.Store(false)
		ctx, cancel := context.WithTimeout(client.lifetime, routing.AttemptTimeout)
		defer cancel()
		_ = client.fetchRouteChanges(ctx) // The waiting calls report their own failures.
	})
}

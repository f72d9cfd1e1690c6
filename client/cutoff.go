package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/identity"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const (
	// cutoffNodeCount is how many nodes may be asked for a cutoff, so that any two may be paused.
	cutoffNodeCount = 3
	// The others are asked after hedgeDurationFactor times the duration of recent cutoffs, within these bounds.
	// The cutoff may cover the writes that are sent in the meantime.
	minCutoffHedgeDelay, maxCutoffHedgeDelay = 5 * time.Millisecond, 40 * time.Millisecond
	hedgeDurationFactor                      = 3
)

// GetTimestamp returns a cutoff at or above every write acknowledged in spans, and below every write
// that is sent to them after it returns. It needs a majority of each shard's replicas.
// It fails with ErrCutoffTimeout after Options.CutoffTimeout.
func (client *Client) GetTimestamp(ctx context.Context, spans ...Span) (Timestamp, error) {
	startTime, converted := client.getTime(), make([]*pb.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.toProto()
	}
	return waitForResult(ctx, client, func(done func(Timestamp, error)) { client.requestTimestamp(ctx, converted, startTime, done) })
}

// GetLoadTimestamp is GetTimestamp for all keys that the user may load, which needs read and write. It fails with
// ErrPermissionDenied if there are none. So does a node before 0.11.0, unless the user may read every key.
func (client *Client) GetLoadTimestamp(ctx context.Context) (Timestamp, error) {
	startTime, query := client.getTime(), &pb.GetTimestampRequest{Spans: []*pb.Span{pb.NewSpan(keyspan.Span{})}, ClipsToLoadableKeys: true}
	return waitForResult(ctx, client, func(done func(Timestamp, error)) { client.sendTimestampRequest(ctx, query, startTime, done) })
}

// cutoffRequest takes the first answer of several calls, if it arrives in time.
type cutoffRequest struct {
	client    *Client
	startTime time.Duration
	cancel    context.CancelFunc
	done      func(Timestamp, error)
	isDone    atomic.Bool
}

// requestTimestamp counts Options.CutoffTimeout from startTime, when the caller's call began.
func (client *Client) requestTimestamp(ctx context.Context, spans []*pb.Span, startTime time.Duration, done func(Timestamp, error)) {
	// The caller may reuse spans before the other nodes are asked.
	query := new(pb.GetTimestampRequest)
	for _, span := range spans {
		query.Spans = append(query.Spans, proto.CloneOf(span))
	}
	client.sendTimestampRequest(ctx, query, startTime, done)
}

// sendTimestampRequest is requestTimestamp for a query that it takes over.
func (client *Client) sendTimestampRequest(ctx context.Context, query *pb.GetTimestampRequest, startTime time.Duration, done func(Timestamp, error)) {
	ctx, cancel := context.WithCancel(ctx)
	cutoff := &cutoffRequest{client: client, startTime: startTime, cancel: cancel, done: done}
	query.CutoffTimeoutNanoseconds = uint64(client.options.CutoffTimeout)
	request := &pb.Request{GetTimestamp: query}
	var first keyspan.Span
	if len(query.Spans) > 0 {
		first.Start = query.Spans[0].Start
	}
	askNode := func(preferred *connection) error {
		call, err := client.newCall(ctx, request, first)
		if err == nil {
			call.preferred, call.done = preferred, cutoff.finish
			call.dispatch()
		}
		return err
	}
	nodes := client.selectCutoffNodes(first.Start)
	if err := askNode(nodes[0]); err != nil {
		cutoff.finish(nil, err)
		return
	}
	go func() {
		if len(nodes) > 1 && cutoff.waitForHedge(ctx, nodes[0]) == nil {
			for _, node := range nodes[1:] {
				_ = askNode(node) // The first call goes on.
			}
		}
		cutoff.waitForTimeout(ctx)
	}()
}

// waitForHedge returns nil once the answer of first is overdue, or the error of ctx.
func (cutoff *cutoffRequest) waitForHedge(ctx context.Context, first *connection) error {
	client := cutoff.client
	delay := min(max(hedgeDurationFactor*client.cutoffDurations.getMean(), minCutoffHedgeDelay), maxCutoffHedgeDelay, client.options.CutoffTimeout/4)
	if now := client.getTime(); first.isConnected() && first.getSilence(now) < delay {
		return client.waitForDelay(ctx, cutoff.startTime+delay-now)
	}
	return ctx.Err()
}

// durationMean is a moving average. It is safe for concurrent use.
type durationMean struct{ nanoseconds atomic.Int64 }

func (mean *durationMean) getMean() time.Duration { return time.Duration(mean.nanoseconds.Load()) }

func (mean *durationMean) addSample(sample time.Duration) {
	const weight = 4
	mean.nanoseconds.Store(int64(mean.getMean()*(weight-1)+sample) / weight)
}

// selectCutoffNodes returns distinct nodes, by preference connected replicas of key's shard. Its leader is first, because
// that node's polls share the packets of its read confirmations. It returns one nil element if no node is usable.
func (client *Client) selectCutoffNodes(key []byte) (selected []*connection) {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	now, route := client.getTime(), client.routes.Find(key)
	addNode := func(candidate *connection) {
		if len(selected) < cutoffNodeCount && candidate.isResponsive(now) && !slices.Contains(selected, candidate) {
			selected = append(selected, candidate)
		}
	}
	if leader := client.connections[identity.NodeID(route.GetLeaderNodeId())]; leader.isConnected() {
		addNode(leader)
	}
	for _, replica := range route.GetShard().GetReplicas() {
		if candidate := client.connections[replica.GetNode()]; candidate.isConnected() {
			addNode(candidate)
		}
	}
	for _, candidate := range client.connections {
		if len(selected) == 0 && candidate.isConnected() { // It may answer before the others' handshakes end.
			addNode(candidate)
		}
	}
	for _, replica := range route.GetShard().GetReplicas() {
		addNode(client.connections[replica.GetNode()])
	}
	for _, needsConnected := range [...]bool{true, false} { // Any node can poll the voters, so a key without a route has its hedges too.
		for _, candidate := range client.connections {
			if len(selected) == cutoffNodeCount {
				break
			}
			if candidate.isConnected() == needsConnected {
				addNode(candidate)
			}
		}
	}
	if len(selected) == 0 {
		return []*connection{nil}
	}
	return selected
}

// getRemainingTime counts from the start of the call, handshakes included.
func (cutoff *cutoffRequest) getRemainingTime() time.Duration {
	return cutoff.startTime + cutoff.client.options.CutoffTimeout - cutoff.client.getTime()
}

func (cutoff *cutoffRequest) waitForTimeout(ctx context.Context) {
	if cutoff.client.waitForDelay(ctx, cutoff.getRemainingTime()) == nil {
		cutoff.finish(nil, cutoff.newTimeoutError("no node got the answers of a majority of each shard's voters"))
	}
}

func (cutoff *cutoffRequest) newTimeoutError(reason string) error {
	return convertError(pb.NewCutoffTimeoutError(cutoff.client.options.CutoffTimeout, reason), nil)
}

func (cutoff *cutoffRequest) finish(response *pb.Response, err error) {
	if !cutoff.isDone.CompareAndSwap(false, true) {
		return
	}
	cutoff.cancel()
	cutoff.client.cutoffDurations.addSample(min(cutoff.client.getTime()-cutoff.startTime, maxCutoffHedgeDelay))
	// After a pause of this process, a response can be handled before the overdue timer.
	if err == nil && cutoff.getRemainingTime() < 0 {
		response, err = nil, cutoff.newTimeoutError("the answer arrived late")
	}
	cutoff.done(Timestamp(response.GetGetTimestamp().GetTimestamp()), err)
}

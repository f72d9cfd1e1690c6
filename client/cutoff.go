package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// cutoffNodeCount is how many nodes are asked for a cutoff at once, so that any two may be paused.
// Waiting for one would raise the cutoff above the writes that are sent in the meantime.
const cutoffNodeCount = 3

// GetTimestamp returns a cutoff at or above every write acknowledged in spans, and below every write
// that is sent to them after it returns. It needs a majority of each shard's replicas, but no leader.
// It fails with ErrCutoffTimeout after Options.CutoffTimeout.
func (client *Client) GetTimestamp(ctx context.Context, spans ...Span) (Timestamp, error) {
	converted := make([]*pb.Span, len(spans))
	for index, span := range spans {
		converted[index] = span.toProto()
	}
	return waitForResult(ctx, client, func(done func(Timestamp, error)) { client.requestTimestamp(ctx, converted, done) })
}

// cutoffRequest takes the first answer of several calls, if it arrives in time.
type cutoffRequest struct {
	client    *Client
	startTime time.Duration
	cancel    context.CancelFunc
	done      func(Timestamp, error)
	isDone    atomic.Bool
}

func (client *Client) requestTimestamp(ctx context.Context, spans []*pb.Span, done func(Timestamp, error)) {
	ctx, cancel := context.WithCancel(ctx)
	cutoff := &cutoffRequest{client: client, startTime: client.getTime(), cancel: cancel, done: done}
	request := &pb.Request{GetTimestamp: &pb.GetTimestampRequest{
		Spans: spans, CutoffTimeoutNanoseconds: uint64(client.options.CutoffTimeout),
	}}
	var first keyspan.Span
	if len(spans) > 0 {
		first.Start = spans[0].Start
	}
	for index, preferred := range client.selectCutoffNodes(first.Start) {
		call, err := client.newCall(ctx, request, first)
		if err != nil && index == 0 {
			cutoff.finish(nil, err)
			return
		}
		if err == nil {
			call.preferred, call.done = preferred, cutoff.finish
			call.dispatch()
		}
	}
	go cutoff.waitForTimeout(ctx)
}

// selectCutoffNodes returns distinct nodes, by preference connected replicas of key's shard. It
// returns one nil element if no node is usable.
func (client *Client) selectCutoffNodes(key []byte) (selected []*connection) {
	client.routeMutex.RLock()
	defer client.routeMutex.RUnlock()
	now, route := client.getTime(), client.routes.Find(key)
	addNode := func(candidate *connection) {
		if len(selected) < cutoffNodeCount && candidate.isResponsive(now) && !slices.Contains(selected, candidate) {
			selected = append(selected, candidate)
		}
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
	if len(selected) == 0 {
		return []*connection{nil}
	}
	return selected
}

// getRemainingTime does not count the handshake of the client's first stream, for at most twice the
// time that Dial took.
func (cutoff *cutoffRequest) getRemainingTime() time.Duration {
	client := cutoff.client
	connectTime := cutoff.startTime + 2*client.dialDuration
	if first := time.Duration(client.firstConnectTime.Load()); first != 0 {
		connectTime = min(connectTime, first)
	}
	return max(cutoff.startTime, connectTime) + client.options.CutoffTimeout - client.getTime()
}

func (cutoff *cutoffRequest) waitForTimeout(ctx context.Context) {
	for remaining := cutoff.getRemainingTime(); remaining > 0; remaining = cutoff.getRemainingTime() {
		if cutoff.client.waitForDelay(ctx, min(remaining, cutoff.client.options.CutoffTimeout)) != nil {
			return
		}
	}
	cutoff.finish(nil, cutoff.newTimeoutError("no node got the answers of a majority of each shard's voters"))
}

func (cutoff *cutoffRequest) newTimeoutError(reason string) error {
	return convertError(pb.NewCutoffTimeoutError(cutoff.client.options.CutoffTimeout, reason), nil)
}

func (cutoff *cutoffRequest) finish(response *pb.Response, err error) {
	if !cutoff.isDone.CompareAndSwap(false, true) {
		return
	}
	cutoff.cancel()
	// After a pause of this process, a response can be handled before the overdue timer.
	if err == nil && cutoff.getRemainingTime() < 0 {
		response, err = nil, cutoff.newTimeoutError("the answer arrived late")
	}
	cutoff.done(Timestamp(response.GetGetTimestamp().GetTimestamp()), err)
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/recipient"
	"github.com/wilvane/tidemark/internal/session"
)

const (
	// A feed waits minWatchTimeout for a connection or a response, because even a stalled one has a response every second.
	// The first response and a node of release 0.8.0 can need maxWatchTimeout. A slow link needs longer for a large response,
	// so the timeout doubles after each stream that has begun, and has then timed out without advancing the feed.
	minWatchTimeout, maxWatchTimeout       = 2 * time.Second, 6 * time.Second
	minWatchRetryDelay, maxWatchRetryDelay = 20 * time.Millisecond, time.Second
)

// WatchOptions bounds a feed.
type WatchOptions struct {
	// From selects the changes with a higher commit timestamp. Zero selects those of the writes that are sent after the first event.
	From Timestamp
	// Until, if not zero, ends the feed once it has resolved that timestamp.
	Until Timestamp
	// ClusterID, if not zero, is the cluster that From came from. On any other, the feed fails with ErrClusterReplaced.
	ClusterID uint64
}

// Operation is the kind of an Event.
type Operation string

// The kinds of Event.
const (
	OperationPut         Operation = "put"
	OperationDelete      Operation = "delete"
	OperationDeleteRange Operation = "delete_range"
	// OperationResolved says that no later event has a timestamp at or below this one.
	OperationResolved Operation = "resolved"
)

// Event is one element of a feed. The caller may keep Key and Value, but they share a buffer of up to a few MiB with other events.
type Event struct {
	Operation Operation
	// Timestamp is the commit timestamp, or the resolved one.
	Timestamp  Timestamp
	Key, Value []byte
	// Origin is the Row.Timestamp of a put. It differs from Timestamp only for a loaded row.
	Origin Timestamp
	// A range delete removes the rows in Span that have a lower Timestamp, and an Origin at or below Cutoff.
	// Its events share one PurgeID.
	Span    Span
	Cutoff  Timestamp
	PurgeID string
	// ClusterID is set with OperationResolved.
	ClusterID uint64
}

func convertChange(change *pb.Change) Event {
	event := Event{
		Operation: OperationPut, Timestamp: Timestamp(change.Timestamp), Key: change.Key, Value: change.Value, Origin: Timestamp(change.Origin),
	}
	if change.Delete {
		event.Operation = OperationDelete
	} else if change.Span != nil {
		event.Operation, event.Span = OperationDeleteRange, convertSpan(change.Span)
		event.Cutoff, event.PurgeID = Timestamp(change.Cutoff), strings.Clone(change.PurgeId)
	}
	event.Key, event.Value = slices.Clip(event.Key), slices.Clip(event.Value)
	return event
}

// ListPartitions divides span into at most count subspans of similar load, in key order, for one feed each.
func (client *Client) ListPartitions(ctx context.Context, span Span, count int) ([]Span, error) {
	if count < 1 || count > pb.MaxPartitionCount {
		return nil, newError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "count is %d, expected 1 to %d", count, pb.MaxPartitionCount)
	}
	request := &pb.ListPartitionsRequest{Span: span.toProto(), Count: uint32(count)}
	response, err := callService(ctx, client, client.listRouteAddresses(), pb.NewFeedClient, pb.FeedClient.ListPartitions, request)
	var partitions []Span
	for _, partition := range response.GetPartitions() {
		partitions = append(partitions, convertSpan(partition))
	}
	return partitions, err
}

// Watch yields the changes of span. The first event resolves the start. After a failure of its node, the feed continues
// from the last resolved timestamp, so later events may repeat. It must start within Options.Timeout, and then outlasts outages.
// An error is yielded last. After ErrBelowGCThreshold or ErrClusterReplaced, the caller must discard its copy and scan the span again.
func (client *Client) Watch(ctx context.Context, span Span, options WatchOptions) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		watch := &watch{client: client, yield: yield, timeout: minWatchTimeout, request: &pb.WatchRequest{
			Span: span.toProto(), FromTimestamp: uint64(options.From), UntilTimestamp: uint64(options.Until),
		}}
		ctx := client.BindContext(ctx)
		watch.received, watch.session = &client.getBinding(ctx).received, client.findSession(ctx)
		if failure := watch.readStreams(ctx, options.ClusterID); failure != nil {
			yield(Event{}, failure)
		}
	}
}

// watch is one iteration over the result of Watch.
type watch struct {
	client *Client
	// request continues the feed.
	request     *pb.WatchRequest
	hasResolved bool
	yield       func(Event, error) bool
	// timeout is the silence after which the next stream is cancelled.
	timeout  time.Duration
	received *receivedTimestamps
	// session may be nil.
	session *Session
	// mismatchDeadline is set by a refusal of another cluster's node, and cleared by any answer of this cluster.
	mismatchDeadline time.Duration
}

// readStreams repeats the call until the feed, the iteration or ctx ends.
func (watch *watch) readStreams(ctx context.Context, expectedClusterID uint64) *Error {
	client := watch.client
	cluster := recipient.Identity{ClusterID: client.getAncestry(client.getBinding(ctx)).GetClusterID()}
	if expectedClusterID != 0 && expectedClusterID != uint64(cluster.ClusterID) {
		message := fmt.Sprintf("the feed began on cluster %d, and this is cluster %d", expectedClusterID, uint64(cluster.ClusterID))
		return &Error{Code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, Message: message, cause: ErrClusterReplaced}
	}
	addresses := client.listRouteAddresses()
	var outdated outdatedNodes
	startDeadline := client.getTime() + client.options.Timeout
	for delay := minWatchRetryDelay; ; addresses, delay = addresses[1:], min(2*delay, maxWatchRetryDelay) {
		if len(addresses) == 0 {
			addresses, watch.timeout = client.listRouteAddresses(), max(watch.timeout, maxWatchTimeout)
		}
		client.sortResponsiveFirst(addresses)
		start := watch.request.FromTimestamp
		err := watch.readStream(cluster.Attach(ctx), addresses[0])
		if err == nil {
			return nil
		}
		client.reportMismatch(addresses[0], err)
		if refusal := outdated.recordFailure(client, addresses[0], err); refusal != nil && !watch.hasResolved {
			return refusal
		}
		failure := decodeFailure(err)
		if failure.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE && failure.Code != pb.ErrorCode_ERROR_CODE_OVERLOADED {
			return failure
		}
		if !watch.hasResolved && client.getTime() > startDeadline && client.getEndCause(ctx) == nil {
			return failure
		}
		if watch.isClusterGone(err) {
			return &Error{Code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, Message: failure.Message, cause: ErrClusterReplaced}
		}
		if watch.request.FromTimestamp != start {
			failed := addresses[0]
			others := slices.DeleteFunc(client.listRouteAddresses(), func(address string) bool { return address == failed })
			addresses, delay, watch.timeout = slices.Concat(addresses[:1], others, addresses[:1]), minWatchRetryDelay, minWatchTimeout
		}
		failure.cause = client.waitForDelay(ctx, delay/2+rand.N(delay))
		if failure.cause != nil {
			return failure
		}
	}
}

// isClusterGone reports, after a stream's failure, whether only other clusters have answered for Options.Timeout, as after a restore.
func (watch *watch) isClusterGone(err error) bool {
	if recipient.IsClusterMismatch(err) {
		now := watch.client.getTime()
		watch.mismatchDeadline = cmp.Or(watch.mismatchDeadline, now+watch.client.options.Timeout)
		return now > watch.mismatchDeadline
	}
	if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
		watch.mismatchDeadline = 0
	}
	return false
}

// sortResponsiveFirst moves the addresses of the nodes that do not answer the client's other calls to the end.
func (client *Client) sortResponsiveFirst(addresses []string) {
	ranks := map[string]int{}
	for _, connection := range client.listNodeConnections() {
		if !connection.isResponsive(client.getTime()) {
			ranks[connection.address] = 1
		}
	}
	slices.SortStableFunc(addresses, func(left, right string) int { return ranks[left] - ranks[right] })
}

// readStream yields the events of one call. It returns nil at the end of the feed or the iteration.
func (watch *watch) readStream(ctx context.Context, address string) error {
	client := watch.client
	if cause := client.getEndCause(ctx); cause != nil {
		return cause
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(client.getBinding(ctx).lifetime, cancel)()
	channel, release, err := client.acquireWatchChannel(address)
	if err != nil {
		return err
	}
	defer release()
	silence := time.AfterFunc(min(watch.timeout, maxWatchTimeout), cancel)
	defer silence.Stop()
	stream, err := pb.NewFeedClient(channel).Watch(ctx, watch.request, grpc.ForceCodecV2(watchCodec{}))
	silence.Reset(maxWatchTimeout)
	timeout, hasBegun := watch.timeout, false
	for err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		if isTimedOut := !silence.Stop(); isTimedOut && hasBegun {
			watch.timeout = max(2*timeout, maxWatchTimeout)
		}
		if errors.Is(err, io.EOF) || err == nil && !watch.yieldResponse(response) {
			return nil
		}
		if err == nil { // If the feed ends before it advances, it may need a longer timeout.
			watch.timeout, hasBegun = max(watch.timeout, maxWatchTimeout), true
		}
		silence.Reset(timeout)
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

func (watch *watch) yieldResponse(response *pb.WatchResponse) bool {
	watch.mismatchDeadline = 0
	watch.received.observeTimestamp(response.ResolvedTimestamp)
	for _, change := range response.Changes {
		watch.received.observeTimestamp(change.Timestamp)
		watch.session.updateToken(func(token *session.Token) { token.ObserveChange(change) })
		if !watch.yield(convertChange(change), nil) {
			return false
		}
	}
	resolved := response.ResolvedTimestamp
	if resolved == 0 || watch.hasResolved && resolved == watch.request.FromTimestamp {
		return true
	}
	watch.session.updateToken(func(token *session.Token) { token.RaiseSpan(watch.request.Span.GetKeySpan(), resolved) })
	watch.hasResolved = true
	watch.request = &pb.WatchRequest{Span: watch.request.Span, FromTimestamp: resolved, UntilTimestamp: watch.request.UntilTimestamp}
	return watch.yield(Event{Operation: OperationResolved, Timestamp: Timestamp(resolved), ClusterID: response.ClusterId}, nil)
}

// watchCodec decodes a response with one copy of its keys and values.
type watchCodec struct{}

func (watchCodec) Name() string { return "proto" }

func (watchCodec) Marshal(request any) (mem.BufferSlice, error) {
	encoded, err := request.(*pb.WatchRequest).MarshalVT()
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (watchCodec) Unmarshal(data mem.BufferSlice, response any) error {
	return response.(*pb.WatchResponse).UnmarshalVTUnsafe(data.Materialize())
}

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
)

const (
	// watchSilenceTimeout is how long a feed waits for a node's next response. Even a stalled feed has one every three seconds.
	watchSilenceTimeout                    = 6 * time.Second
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
		watch := &watch{client: client, yield: yield, request: &pb.WatchRequest{
			Span: span.toProto(), FromTimestamp: uint64(options.From), UntilTimestamp: uint64(options.Until),
		}}
		if failure := watch.readStreams(client.BindContext(ctx), options.ClusterID); failure != nil {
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
}

// readStreams repeats the call until the feed, the iteration or ctx ends.
func (watch *watch) readStreams(ctx context.Context, expectedClusterID uint64) *Error {
	client := watch.client
	cluster := recipient.Identity{ClusterID: client.getAncestry(client.getBinding(ctx)).GetClusterID()}
	if expectedClusterID != 0 && expectedClusterID != uint64(cluster.ClusterID) {
		message := fmt.Sprintf("the feed began on cluster %d, and this is cluster %d", expectedClusterID, uint64(cluster.ClusterID))
		return &Error{Code: pb.ErrorCode_ERROR_CODE_PRECONDITION_FAILED, Message: message, cause: ErrClusterReplaced}
	}
	var addresses []string
	var outdated outdatedNodes
	startDeadline := client.getTime() + client.options.Timeout
	for delay := minWatchRetryDelay; ; addresses, delay = addresses[1:], min(2*delay, maxWatchRetryDelay) {
		if len(addresses) == 0 {
			addresses = client.listRouteAddresses()
		}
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
		if watch.request.FromTimestamp != start {
			delay = minWatchRetryDelay
		}
		failure.cause = client.waitForDelay(ctx, delay/2+rand.N(delay))
		if failure.cause != nil {
			return failure
		}
	}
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
	silence := time.AfterFunc(watchSilenceTimeout, cancel)
	defer silence.Stop()
	stream, err := pb.NewFeedClient(channel).Watch(ctx, watch.request, grpc.ForceCodecV2(watchCodec{}))
	for err == nil {
		var response *pb.WatchResponse
		response, err = stream.Recv()
		silence.Stop()
		if errors.Is(err, io.EOF) || err == nil && !watch.yieldResponse(response) {
			return nil
		}
		silence.Reset(watchSilenceTimeout)
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

func (watch *watch) yieldResponse(response *pb.WatchResponse) bool {
	for _, change := range response.Changes {
		if !watch.yield(convertChange(change), nil) {
			return false
		}
	}
	resolved := response.ResolvedTimestamp
	if resolved == 0 || watch.hasResolved && resolved == watch.request.FromTimestamp {
		return true
	}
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

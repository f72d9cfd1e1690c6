package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Each purge of a bulk job needs its cutoff within Options.CutoffTimeout. Beyond maxSeparateCutoffCount at once, the purges
// of one shard therefore share a request of about maxBatchSpanCount spans, which is sent after cutoffBatchDelay.
const (
	maxSeparateCutoffCount, maxBatchSpanCount = 64, 512
	cutoffBatchDelay                          = 10 * time.Millisecond
)

// cutoffBatcher is safe for concurrent use.
type cutoffBatcher struct {
	// waitingCount is the number of purges without a cutoff.
	waitingCount atomic.Int64
	mutex        sync.Mutex
	batches      map[cutoffBatchKey]*cutoffBatch
}

type cutoffBatchKey struct {
	binding *binding
	shardID uint64
}

type cutoffBatch struct {
	waiters []*cutoffWaiter
	spans   []*pb.Span
}

// cutoffWaiter holds the arguments of requestTimestamp.
type cutoffWaiter struct {
	ctx       context.Context
	spans     []*pb.Span
	startTime time.Duration
	done      func(Timestamp, error)
	// stopWatching returns false if the end of ctx has taken over the waiter.
	stopWatching func() bool
}

// requestPurgeCutoff is a requestTimestamp that may share its request.
func (client *Client) requestPurgeCutoff(ctx context.Context, spans []*pb.Span, startTime time.Duration, done func(Timestamp, error)) {
	batcher := &client.cutoffs
	waiter := &cutoffWaiter{ctx: ctx, startTime: startTime, done: func(cutoff Timestamp, err error) {
		batcher.waitingCount.Add(-1)
		done(cutoff, err)
	}}
	key := cutoffBatchKey{binding: client.getBinding(ctx)}
	if batcher.waitingCount.Add(1) > maxSeparateCutoffCount && len(spans) < maxBatchSpanCount {
		key.shardID = client.findCommonShard(spans)
	}
	if key.shardID == 0 {
		client.requestTimestamp(ctx, spans, startTime, waiter.done)
		return
	}
	for _, span := range spans { // The caller may reuse them.
		waiter.spans = append(waiter.spans, proto.CloneOf(span))
	}
	waiter.stopWatching = context.AfterFunc(ctx, func() { waiter.requestSeparately(client) })
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	batch := batcher.batches[key]
	if batch == nil || len(batch.spans) >= maxBatchSpanCount {
		batch = &cutoffBatch{}
		batcher.batches[key] = batch
		time.AfterFunc(min(cutoffBatchDelay, client.options.CutoffTimeout/8), func() { client.sendCutoffBatch(key, batch) })
	}
	batch.waiters, batch.spans = append(batch.waiters, waiter), append(batch.spans, waiter.spans...)
}

// findCommonShard returns the ID of the shard that contains all spans, or zero.
func (client *Client) findCommonShard(spans []*pb.Span) uint64 {
	client.routeMutex.RLock()
	shard := client.routes.Find(spans[0].Start).GetShard()
	client.routeMutex.RUnlock()
	if shard == nil || slices.ContainsFunc(spans, func(span *pb.Span) bool { return !shard.GetKeySpan().ContainsSpan(span.GetKeySpan()) }) {
		return 0
	}
	return shard.Id
}

func (client *Client) sendCutoffBatch(key cutoffBatchKey, batch *cutoffBatch) {
	batcher := &client.cutoffs
	batcher.mutex.Lock()
	if batcher.batches[key] == batch {
		delete(batcher.batches, key)
	}
	batcher.mutex.Unlock()
	oldest := slices.MinFunc(batch.waiters, func(left, right *cutoffWaiter) int { return int(left.startTime - right.startTime) })
	client.requestTimestamp(context.WithoutCancel(oldest.ctx), batch.spans, oldest.startTime, func(cutoff Timestamp, err error) {
		for _, waiter := range batch.waiters {
			switch failure, _ := errors.AsType[*Error](err); {
			case !waiter.stopWatching():
			case err == nil:
				waiter.done(cutoff, nil)
			case errors.Is(err, ErrCutoffTimeout):
				waiter.done(0, new(*failure))
			default: // The span of one waiter may be invalid or denied.
				waiter.requestSeparately(client)
			}
		}
	})
}

func (waiter *cutoffWaiter) requestSeparately(client *Client) {
	client.requestTimestamp(waiter.ctx, waiter.spans, waiter.startTime, waiter.done)
}

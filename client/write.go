package client

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// WriteResult describes an acknowledged write.
type WriteResult struct {
	CommitTimestamp Timestamp
	// Cutoff is the cutoff of the batch's range deletes, if it has any. It is also set with an
	// error if it was fixed by then: pass it to SetCutoff to repeat the same delete. Once a named purge
	// has claimed its name, it is the cutoff of that claim. For a named batch without range deletes, it is just below CommitTimestamp.
	Cutoff Timestamp
	// PurgeID identifies the batch's receipt, if it has range deletes or a name.
	PurgeID string
	// AlreadyRun is set if this is the result of an earlier write with the same purge name.
	AlreadyRun bool
}

func convertWriteResponse(result *pb.WriteResponse) WriteResult {
	return WriteResult{
		CommitTimestamp: Timestamp(result.GetCommitTimestamp()), Cutoff: Timestamp(result.GetCutoff()),
		PurgeID: strings.Clone(result.GetPurgeId()), AlreadyRun: result.GetAlreadyRun(),
	}
}

// Put stores value under key.
func (client *Client) Put(ctx context.Context, key, value []byte) (WriteResult, error) {
	var batch Batch
	batch.Put(key, value)
	return client.Write(ctx, &batch)
}

// Delete removes key.
func (client *Client) Delete(ctx context.Context, key []byte) (WriteResult, error) {
	var batch Batch
	batch.Delete(key)
	return client.Write(ctx, &batch)
}

// DeleteRange atomically removes from spans every write acknowledged before the call began.
// A write survives if and only if its commit timestamp is above the result's cutoff.
func (client *Client) DeleteRange(ctx context.Context, spans ...Span) (WriteResult, error) {
	startTime := client.getTime()
	var batch Batch
	for _, span := range spans {
		batch.DeleteRange(span)
	}
	return waitForResult(ctx, client, func(done func(WriteResult, error)) { client.startWrite(ctx, &batch, startTime, done) })
}

// Write applies batch atomically, and returns once a majority of each shard has logged it durably.
func (client *Client) Write(ctx context.Context, batch *Batch) (WriteResult, error) {
	return waitForResult(ctx, client, func(done func(WriteResult, error)) { client.WriteAsync(ctx, batch, done) })
}

// WriteAsync is Write with a callback. Concurrent writes commit in any order.
func (client *Client) WriteAsync(ctx context.Context, batch *Batch, done func(WriteResult, error)) {
	client.startWrite(ctx, batch, client.getTime(), done)
}

// startWrite counts Options.CutoffTimeout from startTime.
func (client *Client) startWrite(ctx context.Context, batch *Batch, startTime time.Duration, done func(WriteResult, error)) {
	write := pb.WriteRequest{
		Mutations:    batch.mutations,
		RangeDeletes: batch.rangeDeletes,
		Cutoff:       uint64(batch.cutoff),
		Purge:        batch.purge,
	}
	write.Precondition, write.Preconditions = batch.getPreconditions()
	if batch.misuse != nil {
		done(WriteResult{}, convertError(batch.misuse, nil))
		return
	}
	needsVersion := !client.hasBaselineVersion.Load() && write.IsExtended()
	if len(write.RangeDeletes) > 0 || write.Purge != nil {
		ctx, done = client.BindContext(ctx), omitReplacedCutoff(done)
	}
	if write.Purge.GetName() != "" {
		write.Purge = proto.CloneOf(write.Purge)
		write.Purge.RunId = rand.Uint64() | 1
		write.Purge.ClaimsOnly = !write.Purge.Seal
		if batch.cutoff == 0 && len(batch.rangeDeletes) > 0 {
			write.Purge.RequiresClaim, write.Purge.CutoffArgument = true, pb.DefaultCutoffArgument
		}
	}
	var purge *pendingPurge
	if len(batch.rangeDeletes) > 0 && batch.cutoff == 0 && !write.Purge.GetSeal() {
		// Validating and encoding a large batch can take longer than the cutoff may.
		purge = &pendingPurge{requiresClaim: write.Purge.GetRequiresClaim()}
		client.requestPurgeCutoff(ctx, batch.rangeDeletes, startTime, func(cutoff Timestamp, err error) {
			purge.cutoff, purge.cutoffError = cutoff, err
			purge.finishStep()
		})
	}
	write.HomePosition = write.FindHomePosition()
	if write.Purge.GetSeal() {
		// The caller may reuse its batch. Passing write itself would move every put's request to the heap.
		client.writeWithSeal(ctx, proto.CloneOf(&pb.WriteRequest{
			Mutations: write.Mutations, RangeDeletes: write.RangeDeletes, Cutoff: write.Cutoff, Precondition: write.Precondition, Purge: write.Purge,
			Preconditions: write.Preconditions,
		}), done)
		return
	}
	call, err := client.newCall(ctx, &pb.Request{Write: &write}, keyspan.Span{Start: write.GetHomeKey()})
	if err != nil {
		done(WriteResult{}, err)
		return
	}
	call.cutoff = batch.cutoff
	call.done = func(response *pb.Response, err error) {
		if err != nil {
			done(WriteResult{Cutoff: call.cutoff}, err)
			return
		}
		done(convertWriteResponse(response.Write), nil)
	}
	if write.Purge.GetClaimsOnly() {
		call.addWriteAfterClaim()
	}
	if needsVersion {
		go call.sendIfSupported(purge)
	} else {
		call.sendWrite(purge)
	}
}

// sendIfSupported is sendWrite for a write that needs checkClusterVersion.
func (call *call) sendIfSupported(purge *pendingPurge) {
	if err := call.client.checkClusterVersion(call.ctx); err != nil {
		call.finish(nil, err)
	} else {
		call.sendWrite(purge)
	}
}

// sendWrite first waits for the cutoff of purge, unless that is nil.
func (call *call) sendWrite(purge *pendingPurge) {
	if purge == nil {
		call.dispatch()
		return
	}
	purge.call = call
	purge.finishStep()
}

// pendingPurge is a write that waits for two concurrent steps: its encoding, and the request for its default cutoff.
type pendingPurge struct {
	call              *call
	cutoff            Timestamp
	cutoffError       error
	requiresClaim     bool
	finishedStepCount atomic.Int32
}

// finishStep sends or fails the write after the second step.
func (purge *pendingPurge) finishStep() {
	if purge.finishedStepCount.Add(1) < 2 {
		return
	}
	// A rerun of a named write needs no cutoff, because it has that of the first run.
	if err := purge.cutoffError; err != nil && (!purge.requiresClaim || !hasErrorCode(err, pb.ErrorCode_ERROR_CODE_CUTOFF_TIMEOUT)) {
		purge.call.finish(nil, err)
		return
	}
	purge.call.cutoff = purge.cutoff
	purge.call.dispatch()
}

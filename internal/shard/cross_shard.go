package shard

import (
	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/shard/shardpb"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// Two-phase commit. Each name is one logged command, and timestamps increase from left to right.
//
//	home          write ──────────────▶ Decide ──────────────▶ Finish
//	              (prepares its part)   (resolves its part)    (stores the result)
//	participant            Prepare                  Resolve

func (machine *Machine) beginCrossShardWrite(request *pb.WriteRequest, timestamp hlc.Timestamp) *PendingWrite {
	pending := &PendingWrite{Request: request, Timestamp: uint64(timestamp)}
	machine.ownRecords()
	putRecord(&machine.state.Pending, &machine.state.pendingIDs, pending)
	machine.preparePart(request, request.GetHomeKey(), 0, timestamp)
	return pending
}

func (machine *Machine) applyPrepare(prepare *shardpb.Prepare, timestamp hlc.Timestamp, result *Result) {
	addressed := keyspan.Span{Start: prepare.GetStart(), End: prepare.GetEnd()}
	if !addressed.ContainsSpan(machine.state.Descriptor.GetKeySpan()) {
		result.Error = machine.state.makeWrongShardError(addressed)
		return
	}
	result.Timestamp = machine.preparePart(prepare.GetPart(), prepare.GetHomeKey(), prepare.GetPendingTimestamp(), timestamp)
}

// preparePart prepares what request writes in the shard, and returns the part's first timestamp.
func (machine *Machine) preparePart(request *pb.WriteRequest, homeKey []byte, pendingTimestamp uint64, timestamp hlc.Timestamp) hlc.Timestamp {
	if existing := machine.state.FindPrepared(shardpb.ConvertRequestID(request.GetId())); existing != nil {
		return hlc.Timestamp(existing.Timestamp)
	}
	if part := shardpb.ClipWrite(request, machine.state.Descriptor.GetKeySpan()); part != nil {
		machine.ownRecords()
		putRecord(&machine.state.Prepared, &machine.state.preparedIDs, &PreparedWrite{
			Part: part, HomeKey: homeKey, Timestamp: uint64(timestamp), PendingTimestamp: pendingTimestamp,
		})
	}
	return timestamp
}

func (machine *Machine) applyDecide(decide *shardpb.Decide, timestamp hlc.Timestamp, result *Result) error {
	id := shardpb.ConvertRequestID(decide.GetId())
	pending := machine.state.FindPending(id)
	if pending == nil {
		result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "request %d of client %#x is not pending on shard %d",
			id.Sequence, id.ClientID, machine.state.Descriptor.GetId())
		return nil
	}
	if !pending.IsDecided() {
		decision := storedResult{code: pb.ErrorCode_ERROR_CODE_ABORTED}
		if decide.Commit {
			evaluated, err := machine.evaluateWrite(pending.Request, timestamp)
			if err != nil {
				return err
			}
			// A conflict aborts: two writes that waited for each other's preconditions would deadlock.
			if evaluated.code != pb.ErrorCode_ERROR_CODE_CONFLICT {
				decision = evaluated
			}
		}
		pending = &PendingWrite{Request: pending.Request, Timestamp: pending.Timestamp, Error: decision.makeError(id)}
		if pending.Error == nil {
			pending.CommitTimestamp = uint64(timestamp)
			machine.addReceipt(pending.Request, timestamp)
		}
		machine.ownRecords()
		putRecord(&machine.state.Pending, &machine.state.pendingIDs, pending)
	}
	machine.resolvePart(id, hlc.Timestamp(pending.CommitTimestamp))
	result.Pending = pending
	return nil
}

// resolvePart applies the prepared part of the write id, or discards it if commit is zero. A part
// prepared after commit is a delayed duplicate of one that was already applied, and is discarded too.
func (machine *Machine) resolvePart(id tombstone.RequestID, commit hlc.Timestamp) {
	prepared := machine.state.FindPrepared(id)
	if prepared == nil {
		return
	}
	if hlc.Timestamp(prepared.Timestamp) < commit {
		machine.installWrite(prepared.Part, commit, id)
	}
	machine.ownRecords()
	removeRecord(&machine.state.Prepared, &machine.state.preparedIDs, id)
}

func (machine *Machine) applyFinish(finish *shardpb.Finish) {
	id := shardpb.ConvertRequestID(finish.GetId())
	pending := machine.state.FindPending(id)
	if !pending.IsDecided() {
		return
	}
	stored := storedResult{timestamp: hlc.Timestamp(pending.CommitTimestamp), cutoff: shardpb.GetPurgeCutoff(pending.Request)}
	if pending.Error != nil {
		stored = storedResult{code: pending.Error.Code, timestamp: hlc.Timestamp(pending.Error.Timestamp)}
	}
	machine.results.storeResult(machine.results.observeRequest(id, 0), id, stored)
	machine.ownRecords()
	removeRecord(&machine.state.Pending, &machine.state.pendingIDs, id)
}

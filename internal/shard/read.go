package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

// acquireView returns a view in which span has its final contents at readTimestamp. Callers wait
// for that condition first; the checks here are repeated on the state that is actually read.
func (machine *Machine) acquireView(span keyspan.Span, readTimestamp hlc.Timestamp) (*lsm.View, *pb.Error) {
	return machine.acquireViewForState(machine.GetState(), span, readTimestamp)
}

// acquireViewForState takes a state that was loaded before the view, so the view holds all of it. The view
// may also reflect a later split or GC threshold.
func (machine *Machine) acquireViewForState(state *State, span keyspan.Span, readTimestamp hlc.Timestamp) (*lsm.View, *pb.Error) {
	if failure := machine.failure.Load(); failure != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica has stopped: %v", *failure)
	}
	if state.IsRestoring() {
		return nil, state.NewRestoringError()
	}
	if state.IsFrozen() {
		return nil, state.NewFrozenError()
	}
	if !state.Descriptor.GetKeySpan().ContainsSpan(span) {
		return nil, state.makeWrongShardError(span)
	}
	if blocking := state.FindBlockingWrite(span, readTimestamp.Add(-1)); readTimestamp > state.HighestTimestamp || blocking != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard %d cannot serve read timestamp %d yet: highest applied timestamp %d, overlapping prepared timestamp %d",
			state.Descriptor.Id, readTimestamp, state.HighestTimestamp, blocking.GetTimestamp())
	}
	view := machine.tree.AcquireView()
	if view == nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the replica of shard %d was closed", state.Descriptor.Id)
	}
	var failure *pb.Error
	if threshold := state.getHistoryStart(view); readTimestamp < threshold {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "read timestamp %d is below the GC threshold %d of shard %d",
			readTimestamp, threshold, state.Descriptor.Id)
		failure.Timestamp = uint64(threshold)
	} else if !view.GetSpan().ContainsSpan(span) {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d has split and does not hold all of %s", state.Descriptor.Id, span)
	}
	if failure != nil {
		view.Release()
		return nil, failure
	}
	return view, nil
}

// getHistoryStart returns the timestamp above which view, acquired for state, has every change. The view's own threshold is not
// enough: a merge copies no deletion below the source's, which the tree learns only with its next checkpoint.
func (state *State) getHistoryStart(view *lsm.View) hlc.Timestamp {
	return max(state.GetReadThreshold(), view.GetGCThreshold())
}

// Get reads key at readTimestamp. A refusal is in the response; an error means corruption or failed I/O.
func (machine *Machine) Get(key []byte, readTimestamp hlc.Timestamp) (*pb.Response, error) {
	return machine.TryGet(key, readTimestamp, lsm.ReadBlocking)
}

// TryGet is Get, but returns lsm.ErrWouldBlock if mode does not permit the read.
func (machine *Machine) TryGet(key []byte, readTimestamp hlc.Timestamp, mode lsm.ReadMode) (*pb.Response, error) {
	view, failure := machine.acquireView(keyspan.FromKey(key), readTimestamp)
	if failure != nil {
		return &pb.Response{Error: failure}, nil
	}
	defer view.Release()
	restricted, err := view.WithReadMode(mode)
	if err != nil {
		return nil, err
	}
	entry, isFound, err := restricted.GetEntry(key, readTimestamp)
	if errors.Is(err, lsm.ErrWouldBlock) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("get at timestamp %d: %w", readTimestamp, err)
	}
	response := getResponses.Get().(*pb.Response)
	response.Get.ReadTimestamp = uint64(readTimestamp)
	if isFound {
		row := unusedRows.Get().(*pb.Row)
		row.Key, row.Value, row.Timestamp, response.Get.Row = key, entry.Value, uint64(entry.Timestamp), row
	}
	return response, nil
}

// Digest summarizes the visible rows of a span. Each field is a sum over rows, so the digests of
// disjoint spans add up to that of their union.
type Digest struct {
	Hash, RowCount, ByteCount uint64
}

// ComputeDigest hashes the key, value and timestamp of each row of span at readTimestamp.
// A refusal is returned as a *pb.Error.
func (machine *Machine) ComputeDigest(span keyspan.Span, readTimestamp hlc.Timestamp) (Digest, error) {
	var sum Digest
	for {
		page, resumeKey, err := machine.ComputeDigestPage(span, readTimestamp, math.MaxUint64)
		sum = Digest{sum.Hash + page.Hash, sum.RowCount + page.RowCount, sum.ByteCount + page.ByteCount}
		if span.Start = resumeKey; resumeKey == nil {
			return sum, err
		}
	}
}

// ComputeDigestPage is ComputeDigest for the first rows of span, up to the work limit or about maxBytes, which is positive.
// resumeKey starts the unread part of span, and is nil if there is none.
func (machine *Machine) ComputeDigestPage(span keyspan.Span, readTimestamp hlc.Timestamp,
	maxBytes uint64) (digest Digest, resumeKey []byte, err error) {
	view, failure := machine.acquireView(span, readTimestamp)
	if failure != nil {
		return Digest{}, nil, failure
	}
	defer view.Release()
	var fields [24]byte
	unread, err := view.ScanPage(span, readTimestamp, false, func(key, value []byte, timestamp hlc.Timestamp) bool {
		if digest.ByteCount+digest.RowCount*uint64(len(fields)) >= maxBytes {
			resumeKey = bytes.Clone(key)
			return false
		}
		binary.LittleEndian.PutUint64(fields[0:], xxhash.Sum64(key))
		binary.LittleEndian.PutUint64(fields[8:], xxhash.Sum64(value))
		binary.LittleEndian.PutUint64(fields[16:], uint64(timestamp))
		digest.Hash += xxhash.Sum64(fields[:])
		digest.RowCount++
		digest.ByteCount += uint64(len(key) + len(value))
		return true
	})
	if err != nil {
		return Digest{}, nil, fmt.Errorf("scan %s at timestamp %d: %w", span, readTimestamp, err)
	}
	if unread != nil {
		resumeKey = unread.Start
	}
	return digest, resumeKey, nil
}

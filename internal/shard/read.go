package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

// acquireView returns a view in which span has its final contents at readTimestamp. Callers wait
// for that condition first; the checks here are repeated on the state that is actually read.
func (machine *Machine) acquireView(span keyspan.Span, readTimestamp hlc.Timestamp) (*lsm.View, *pb.Error) {
	state := machine.GetState() // Loaded before the view, so the view holds all of it.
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
	if threshold := max(state.GCThreshold, view.GetGCThreshold()); readTimestamp < threshold {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_BELOW_GC_THRESHOLD, "read timestamp %d is below the GC threshold %d of shard %d",
			readTimestamp, threshold, state.Descriptor.Id)
		failure.Timestamp = uint64(threshold)
	} else if !view.GetSpan().ContainsSpan(span) {
		failure = pb.NewError(pb.ErrorCode_ERROR_CODE_WRONG_SHARD, "shard %d has split and holds %s, but the request is for %s", state.Descriptor.Id, view.GetSpan(), span)
	}
	if failure != nil {
		view.Release()
		return nil, failure
	}
	return view, nil
}

// Get reads key at readTimestamp. A refusal is in the response; an error means corruption or failed I/O.
func (machine *Machine) Get(key []byte, readTimestamp hlc.Timestamp) (*pb.Response, error) {
	view, failure := machine.acquireView(keyspan.FromKey(key), readTimestamp)
	if failure != nil {
		return &pb.Response{Error: failure}, nil
	}
	defer view.Release()
	value, timestamp, isFound, err := view.Get(key, readTimestamp)
	if err != nil {
		return nil, fmt.Errorf("get at timestamp %d: %w", readTimestamp, err)
	}
	response := &pb.GetResponse{ReadTimestamp: uint64(readTimestamp)}
	if isFound {
		response.Row = &pb.Row{Key: key, Value: value, Timestamp: uint64(timestamp)}
	}
	return &pb.Response{Get: response}, nil
}

// pageBuilder encodes the rows of one page.
type pageBuilder struct {
	encodedRows     []byte
	rowCount, limit uint32
	// lastKey aliases encodedRows, and is set once the page is full.
	lastKey []byte
	isFull  bool
	// visitRow is addRow, bound once.
	visitRow func(key, value []byte, timestamp hlc.Timestamp) bool
}

var pageBuilders = sync.Pool{New: func() any {
	builder := new(pageBuilder)
	builder.visitRow = builder.addRow
	return builder
}}

// maxRecycledPageBytes keeps the buffer of a large page from serving many small ones.
const maxRecycledPageBytes = 64 << 10

// scanResponses holds recycled responses. Without it, pages are half of a node's allocated bytes.
var scanResponses = sync.Pool{New: func() any {
	return &pb.Response{Scan: &pb.ScanPage{}}
}}

// The protobuf tags of ScanResponse.rows and of the fields of Row.
const (
	tagRow       = 1<<3 | byte(protowire.BytesType)
	tagKey       = 1<<3 | byte(protowire.BytesType)
	tagValue     = 2<<3 | byte(protowire.BytesType)
	tagTimestamp = 3<<3 | byte(protowire.Fixed64Type)
)

func (builder *pageBuilder) addRow(key, value []byte, timestamp hlc.Timestamp) bool {
	rowBytes := 3 + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value)) + 8
	rows := binary.AppendUvarint(append(builder.encodedRows, tagRow), uint64(rowBytes))
	rows = append(binary.AppendUvarint(append(rows, tagKey), uint64(len(key))), key...)
	keyEnd := len(rows)
	rows = append(binary.AppendUvarint(append(rows, tagValue), uint64(len(value))), value...)
	builder.encodedRows = binary.LittleEndian.AppendUint64(append(rows, tagTimestamp), uint64(timestamp))
	if builder.rowCount++; builder.rowCount == builder.limit || len(builder.encodedRows) >= pb.MaxPageBytes {
		builder.isFull, builder.lastKey = true, builder.encodedRows[keyEnd-len(key):keyEnd]
	}
	return !builder.isFull
}

// getRemainingSpan returns the part of span after a full page, or nil if there is none.
func (builder *pageBuilder) getRemainingSpan(span keyspan.Span, reverse bool) *pb.Span {
	switch {
	case !builder.isFull, reverse && len(builder.lastKey) == 0:
		return nil
	case reverse:
		span.End = bytes.Clone(builder.lastKey)
	default:
		span.Start = keyspan.GetSuccessor(builder.lastKey)
	}
	if span.IsEmpty() {
		return nil
	}
	return pb.NewSpan(span)
}

// Scan reads one page of a span within the shard at readTimestamp. It reports failures as Get does.
func (machine *Machine) Scan(request *pb.ScanRequest, readTimestamp hlc.Timestamp) (*pb.Response, error) {
	span := request.Span.GetKeySpan()
	view, failure := machine.acquireView(span, readTimestamp)
	if failure != nil {
		return &pb.Response{Error: failure}, nil
	}
	defer view.Release()
	builder := pageBuilders.Get().(*pageBuilder)
	defer pageBuilders.Put(builder)
	*builder = pageBuilder{encodedRows: builder.encodedRows[:0], limit: request.Limit, visitRow: builder.visitRow}
	if builder.limit == 0 {
		builder.limit = pb.DefaultPageRows
	}
	if err := view.Scan(span, readTimestamp, request.Reverse, builder.visitRow); err != nil {
		return nil, fmt.Errorf("scan %s at timestamp %d: %w", span, readTimestamp, err)
	}
	response := scanResponses.Get().(*pb.Response)
	page := response.Scan
	page.RowCount, page.ReadTimestamp, page.RemainingSpan = builder.rowCount, uint64(readTimestamp), builder.getRemainingSpan(span, request.Reverse)
	if page.EncodedRows != nil && cap(builder.encodedRows) <= maxRecycledPageBytes {
		page.EncodedRows, builder.encodedRows = builder.encodedRows, page.EncodedRows
	} else {
		page.EncodedRows = bytes.Clone(builder.encodedRows)
	}
	return response, nil
}

// RecycleResponse lets a later Scan reuse the memory of response. The caller must hold the only
// reference to it. A response without a page is ignored.
func RecycleResponse(response *pb.Response) {
	if page := response.Scan; page != nil && cap(page.EncodedRows) <= maxRecycledPageBytes {
		scanResponses.Put(response)
	}
}

// VisitRows calls visit for the rows of span at readTimestamp, in key order, until it returns false.
// The slices are valid only during the call. A refusal is returned as a *pb.Error.
func (machine *Machine) VisitRows(span keyspan.Span, readTimestamp hlc.Timestamp, visit func(key, value []byte, timestamp hlc.Timestamp) bool) error {
	view, failure := machine.acquireView(span, readTimestamp)
	if failure != nil {
		return failure
	}
	defer view.Release()
	if err := view.Scan(span, readTimestamp, false, visit); err != nil {
		return fmt.Errorf("scan %s at timestamp %d: %w", span, readTimestamp, err)
	}
	return nil
}

// Digest summarizes the visible rows of a span. Each field is a sum over rows, so the digests of
// disjoint spans add up to that of their union.
type Digest struct {
	Hash, RowCount, ByteCount uint64
}

// ComputeDigest hashes the key, value and timestamp of each row of span at readTimestamp.
// A refusal is returned as a *pb.Error.
func (machine *Machine) ComputeDigest(span keyspan.Span, readTimestamp hlc.Timestamp) (Digest, error) {
	var digest Digest
	var fields [24]byte
	err := machine.VisitRows(span, readTimestamp, func(key, value []byte, timestamp hlc.Timestamp) bool {
		binary.LittleEndian.PutUint64(fields[0:], xxhash.Sum64(key))
		binary.LittleEndian.PutUint64(fields[8:], xxhash.Sum64(value))
		binary.LittleEndian.PutUint64(fields[16:], uint64(timestamp))
		digest.Hash += xxhash.Sum64(fields[:])
		digest.RowCount++
		digest.ByteCount += uint64(len(key) + len(value))
		return true
	})
	return digest, err
}

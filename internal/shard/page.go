package shard

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/lsm"
)

// The protobuf tags of ScanResponse.rows and of the fields of Row.
const (
	tagRow       = 1<<3 | byte(protowire.BytesType)
	tagKey       = 1<<3 | byte(protowire.BytesType)
	tagValue     = 2<<3 | byte(protowire.BytesType)
	tagTimestamp = 3<<3 | byte(protowire.Fixed64Type)
)

// maxSmallPageBytes is the size of the largest page that is cached, or recycled with its response.
const maxSmallPageBytes = 64 << 10

// pageBuilder encodes the rows of one page.
type pageBuilder struct {
	encodedRows []byte
	// rowStarts has the offset of each row.
	rowStarts       []int32
	limit           int
	oldestTimestamp hlc.Timestamp
	// deletedRows lists the rows, in a list of changes, that stand for a point delete.
	deletedRows []int
	// unread is the rest of the span if the page has ended at the work limit.
	unread *keyspan.Span
	// visitRow is addRow, bound once.
	visitRow func(key, value []byte, timestamp hlc.Timestamp) bool
}

var pageBuilders = sync.Pool{New: func() any {
	builder := new(pageBuilder)
	builder.visitRow = builder.addRow
	return builder
}}

// acquirePageBuilder returns an empty builder. Return it to pageBuilders.
func acquirePageBuilder(limit int, readTimestamp hlc.Timestamp) *pageBuilder {
	builder := pageBuilders.Get().(*pageBuilder)
	builder.encodedRows, builder.rowStarts, builder.deletedRows = builder.encodedRows[:0], builder.rowStarts[:0], builder.deletedRows[:0]
	builder.limit, builder.oldestTimestamp, builder.unread = limit, readTimestamp, nil
	return builder
}

func (builder *pageBuilder) isFull() bool {
	return len(builder.rowStarts) == builder.limit || len(builder.encodedRows) >= pb.MaxPageBytes
}

// addRow returns false once the page is full.
func (builder *pageBuilder) addRow(key, value []byte, timestamp hlc.Timestamp) bool {
	if value == nil {
		builder.deletedRows = append(builder.deletedRows, len(builder.rowStarts))
	}
	builder.rowStarts, builder.oldestTimestamp = append(builder.rowStarts, int32(len(builder.encodedRows))), min(builder.oldestTimestamp, timestamp)
	rowBytes := 3 + protowire.SizeBytes(len(key)) + protowire.SizeBytes(len(value)) + 8
	builder.reserveBytes(1 + protowire.SizeBytes(rowBytes))
	rows := binary.AppendUvarint(append(builder.encodedRows, tagRow), uint64(rowBytes))
	rows = append(binary.AppendUvarint(append(rows, tagKey), uint64(len(key))), key...)
	rows = append(binary.AppendUvarint(append(rows, tagValue), uint64(len(value))), value...)
	builder.encodedRows = binary.LittleEndian.AppendUint64(append(rows, tagTimestamp), uint64(timestamp))
	return !builder.isFull()
}

// reserveBytes makes room for the last of rowStarts.
func (builder *pageBuilder) reserveBytes(rowBytes int) {
	if byteCount := len(builder.encodedRows) + rowBytes; byteCount > cap(builder.encodedRows) {
		builder.growBuffer(byteCount)
	}
}

// growBuffer moves the rows to a pooled buffer for byteCount, and for the further rows that the mean size predicts.
func (builder *pageBuilder) growBuffer(byteCount int) {
	const maxGrowthFactor = 8
	expectedBytes := min(byteCount/len(builder.rowStarts)*builder.limit, maxGrowthFactor*byteCount, pb.MaxPageBytes)
	previous := builder.encodedRows
	builder.encodedRows = append((*bufferpool.Shared.Get(max(byteCount, expectedBytes)))[:0], previous...)
	bufferpool.Shared.Put(&previous)
}

func (builder *pageBuilder) addEncodedRow(row []byte) {
	builder.rowStarts = append(builder.rowStarts, int32(len(builder.encodedRows)))
	builder.reserveBytes(len(row))
	builder.oldestTimestamp = min(builder.oldestTimestamp, hlc.Timestamp(binary.LittleEndian.Uint64(row[len(row)-8:])))
	builder.encodedRows = append(builder.encodedRows, row...)
}

// getRow returns the encoding of the row at index.
func (builder *pageBuilder) getRow(index int) []byte {
	if index+1 < len(builder.rowStarts) {
		return builder.encodedRows[builder.rowStarts[index]:builder.rowStarts[index+1]]
	}
	return builder.encodedRows[builder.rowStarts[index]:]
}

// getRowKey returns the key of the encoded row at the start of rows.
func getRowKey(rows []byte) []byte {
	_, lengthBytes := binary.Uvarint(rows[1:])
	key, _ := protowire.ConsumeBytes(rows[1+lengthBytes+1:])
	return key[:len(key):len(key)]
}

// divideSpan returns the part of span that a scan has covered when it reaches lastKey, and the part
// that follows, if any. Both may alias lastKey.
func divideSpan(span keyspan.Span, lastKey []byte, reverse bool) (covered, remaining keyspan.Span, hasRemaining bool) {
	covered, remaining = span, span
	if reverse {
		covered.Start, remaining.End = lastKey, lastKey
	} else {
		covered.End = keyspan.GetSuccessor(lastKey)
		remaining.Start = covered.End
	}
	return covered, remaining, !remaining.IsEmpty() && (!reverse || len(lastKey) > 0)
}

// makeRemainingSpan returns the part of the request's span after a full page, or nil if there is none. It may alias lastKey.
func makeRemainingSpan(request *pb.ScanRequest, lastKey []byte) *pb.Span {
	if _, remaining, hasRemaining := divideSpan(request.Span.GetKeySpan(), lastKey, request.Reverse); hasRemaining {
		return acquireSpan(remaining)
	}
	return nil
}

// makeResponse may exchange the builder's buffer for a recycled one.
func (builder *pageBuilder) makeResponse(request *pb.ScanRequest, readTimestamp hlc.Timestamp) *pb.Response {
	response, isFull := bufferedResponses.Get().(*pb.Response), builder.isFull()
	page := response.Scan
	page.RowCount, page.ReadTimestamp = uint32(len(builder.rowStarts)), uint64(readTimestamp)
	switch rows := builder.encodedRows; {
	case cap(rows) <= maxSmallPageBytes && page.EncodedRows == nil:
		page.EncodedRows = bytes.Clone(rows)
	case cap(rows) <= max(2*len(rows), maxSmallPageBytes):
		page.EncodedRows, builder.encodedRows = rows, page.EncodedRows
	default: // The budgets charge a response's length, so it gets no large buffer that is mostly unused.
		page.EncodedRows, builder.encodedRows = append((*bufferpool.Shared.Get(len(rows)))[:0], rows...), page.EncodedRows
		bufferpool.Shared.Put(new(rows))
	}
	if isFull {
		page.RemainingSpan = makeRemainingSpan(request, getRowKey(page.EncodedRows[builder.rowStarts[page.RowCount-1]:]))
	} else if builder.unread != nil {
		page.RemainingSpan = acquireSpan(*builder.unread)
	}
	return response
}

func getRowLimit(request *pb.ScanRequest) int { return int(request.GetRowLimit()) }

// Scan reads one page of a span within the shard at readTimestamp. It reports failures as Get does.
// A page that ends at the work limit may be short or empty. The rows of the response must not be modified.
func (machine *Machine) Scan(request *pb.ScanRequest, readTimestamp hlc.Timestamp) (*pb.Response, error) {
	return machine.scanPage(request, readTimestamp, machine.pageCache, lsm.ReadBlocking)
}

// TryScan is Scan, but returns lsm.ErrWouldBlock if mode does not permit the read.
func (machine *Machine) TryScan(request *pb.ScanRequest, readTimestamp hlc.Timestamp, mode lsm.ReadMode) (*pb.Response, error) {
	return machine.scanPage(request, readTimestamp, machine.pageCache, mode)
}

func (machine *Machine) scanPage(request *pb.ScanRequest, readTimestamp hlc.Timestamp, cache *PageCache,
	mode lsm.ReadMode) (response *pb.Response, err error) {
	state, span := machine.GetState(), request.Span.GetKeySpan()
	unrestricted, failure := machine.acquireViewForState(state, span, readTimestamp)
	if failure != nil {
		return &pb.Response{Error: failure}, nil
	}
	defer unrestricted.Release()
	restricted, err := unrestricted.WithReadMode(mode)
	if err != nil {
		return nil, err
	}
	view := &restricted
	if request.WrittenAfter != 0 {
		cache = nil
	}
	if request.KeysOnly || request.CountOnly {
		cache = nil
		response, err = scanWithoutValues(view, request, readTimestamp)
	} else if page := cache.lockPage(machine.pageCacheID.Load(), request, readTimestamp); page != nil {
		if page.timestamp < state.getHistoryStart(view) {
			page.pageContent = pageContent{}
		}
		response, err = page.serveRequest(view, request, readTimestamp)
		if err == nil && page.isUpdated && cache.OnHit != nil {
			cache.OnHit(unrestricted, request, response.Scan)
		}
		cache.unlockPage(page)
	} else {
		builder := acquirePageBuilder(getRowLimit(request), readTimestamp)
		defer pageBuilders.Put(builder)
		writtenAfter := hlc.Timestamp(request.WrittenAfter)
		builder.unread, err = view.ScanRecentPage(span, writtenAfter, readTimestamp, request.Reverse, builder.visitRow)
		response = builder.makeResponse(request, readTimestamp)
	}
	if errors.Is(err, lsm.ErrWouldBlock) {
		cache.forgetMiss(machine.pageCacheID.Load(), request)
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("scan %s at timestamp %d: %w", span, readTimestamp, err)
	}
	return response, nil
}

package server

import (
	"encoding/binary"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
	"github.com/wilvane/tidemark/internal/shard"
)

const (
	// minReferencedBytes is the size from which referring to rows costs less than copying them.
	minReferencedBytes = 2 << 10
	initialFieldBytes  = 4 << 10
)

// Protobuf tags in kv.proto.
const (
	tagResponses     = 1<<3 | byte(protowire.BytesType)
	tagBatchInterval = 2<<3 | byte(protowire.VarintType)
	tagResponseTag   = 1<<3 | byte(protowire.VarintType)
	tagGet           = 4<<3 | byte(protowire.BytesType)
	tagScan          = 5<<3 | byte(protowire.BytesType)
	tagEncodedRows   = 1<<3 | byte(protowire.BytesType)
	tagRow           = 1<<3 | byte(protowire.BytesType)
	tagValue         = 2<<3 | byte(protowire.BytesType)
)

// responseBatch is a ResponseBatch that is being encoded. It refers to pages and large values,
// which are most of its bytes. It modifies no response, because several requests may share one.
type responseBatch struct {
	// fields holds all other bytes. The references belong at their offsets in it.
	fields     *[]byte
	references []reference
	byteCount  int
}

type reference struct {
	offset int
	buffer mem.Buffer
}

// recycledResponse is the mem.BufferPool of one page, which it recycles when gRPC has sent its rows.
type recycledResponse struct{ response *pb.Response }

func (recycledResponse) Get(int) *[]byte { panic("a recycled response provides no buffers") }

func (pool recycledResponse) Put(*[]byte) { shard.RecycleResponse(pool.response) }

func newResponseBatch() responseBatch {
	fields := bufferpool.Shared.Get(initialFieldBytes)
	*fields = (*fields)[:0]
	return responseBatch{fields: fields}
}

// getFieldBytes returns the size of a length-delimited field.
func getFieldBytes(contentBytes int) int { return 1 + protowire.SizeBytes(contentBytes) }

// beginField appends the header of a length-delimited field, and returns fields extended by the
// first prefixBytes of its contents. MarshalToSizedBufferVT fills those, and cannot fail.
func beginField(fields []byte, tag byte, contentBytes, prefixBytes int) []byte {
	fields = binary.AppendUvarint(append(fields, tag), uint64(contentBytes))
	return slices.Grow(fields, prefixBytes)[:len(fields)+prefixBytes]
}

// addResponse recycles response, now or when it is sent, if isExclusive is set.
func (batch *responseBatch) addResponse(tag uint64, response *pb.Response, isExclusive bool) {
	fields, startLength := *batch.fields, len(*batch.fields)
	beginResponse := func(bodyBytes int) []byte {
		return binary.AppendUvarint(append(beginField(fields, tagResponses, 1+protowire.SizeVarint(tag)+bodyBytes, 0), tagResponseTag), tag)
	}
	var referenced mem.Buffer
	if page, row := response.Scan, response.Get.GetRow(); len(page.GetEncodedRows()) >= minReferencedBytes {
		prefix := pb.ScanPage{ReadTimestamp: page.ReadTimestamp, RemainingSpan: page.RemainingSpan, RowCount: page.RowCount}
		prefixBytes := prefix.SizeVT()
		pageBytes := prefixBytes + getFieldBytes(len(page.EncodedRows))
		fields = beginField(beginResponse(getFieldBytes(pageBytes)), tagScan, pageBytes, prefixBytes)
		_, _ = prefix.MarshalToSizedBufferVT(fields)
		fields = beginField(fields, tagEncodedRows, len(page.EncodedRows), 0)
		var pool mem.BufferPool
		if isExclusive {
			pool = recycledResponse{response}
		}
		referenced = mem.NewBuffer(&page.EncodedRows, pool)
	} else if len(row.GetValue()) >= minReferencedBytes {
		getPrefix, rowPrefix := pb.GetResponse{ReadTimestamp: response.Get.ReadTimestamp}, pb.Row{Key: row.Key, Timestamp: row.Timestamp}
		rowBytes := rowPrefix.SizeVT() + getFieldBytes(len(row.Value))
		getBytes := getPrefix.SizeVT() + getFieldBytes(rowBytes)
		fields = beginField(beginResponse(getFieldBytes(getBytes)), tagGet, getBytes, getPrefix.SizeVT())
		_, _ = getPrefix.MarshalToSizedBufferVT(fields)
		fields = beginField(fields, tagRow, rowBytes, rowPrefix.SizeVT())
		_, _ = rowPrefix.MarshalToSizedBufferVT(fields)
		fields, referenced = beginField(fields, tagValue, len(row.Value), 0), mem.SliceBuffer(row.Value)
	} else {
		size := response.SizeVT()
		fields = beginResponse(size)
		fields = slices.Grow(fields, size)[:len(fields)+size]
		_, _ = response.MarshalToSizedBufferVT(fields)
		if isExclusive {
			shard.RecycleResponse(response)
		}
	}
	*batch.fields, batch.byteCount = fields, batch.byteCount+len(fields)-startLength
	if referenced != nil {
		batch.references, batch.byteCount = append(batch.references, reference{len(fields), referenced}), batch.byteCount+referenced.Len()
	}
}

// finishMessage ends the batch, and returns its encoding, which the caller frees.
func (batch *responseBatch) finishMessage(intervalMicroseconds uint64) mem.BufferSlice {
	*batch.fields = binary.AppendUvarint(append(*batch.fields, tagBatchInterval), intervalMicroseconds)
	fields := mem.NewBuffer(batch.fields, bufferpool.Shared)
	defer fields.Free()
	message, offset := make(mem.BufferSlice, 0, 2*len(batch.references)+1), 0
	for _, referenced := range batch.references {
		message, offset = append(message, fields.Slice(offset, referenced.offset), referenced.buffer), referenced.offset
	}
	return append(message, fields.Slice(offset, fields.Len()))
}

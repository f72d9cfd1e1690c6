package data

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/framed"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/shard"
)

// Protobuf tags in kv.proto.
const (
	tagResponses   = 1<<3 | byte(protowire.BytesType)
	tagResponseTag = 1<<3 | byte(protowire.VarintType)
	tagGet         = 4<<3 | byte(protowire.BytesType)
	tagScan        = 5<<3 | byte(protowire.BytesType)
	tagRow         = 1<<3 | byte(protowire.BytesType)
	tagValue       = 2<<3 | byte(protowire.BytesType)
)

// Field numbers of ScanPage.
const encodedRowsField, compressedRowsField protowire.Number = 1, 40

// responseBatch is a ResponseBatch that is being encoded. It refers to pages and large values,
// which are most of its bytes. It modifies no response, because several requests may share one.
type responseBatch struct {
	// fields holds space for a header, and all other bytes. The references belong at their offsets in it.
	fields     []byte
	references []reference
	// byteCount excludes the header.
	byteCount int
	isSealed  bool
}

type reference struct {
	offset int
	data   []byte
	// owner is recycled with the batch, unless it is nil.
	owner *pb.Response
}

var responseBatches = sync.Pool{New: func() any { return &responseBatch{fields: make([]byte, framed.HeaderBytes)} }}

func newResponseBatch() *responseBatch { return responseBatches.Get().(*responseBatch) }

// recycle is called once nothing refers to the batch's message.
func (batch *responseBatch) recycle() {
	for _, referenced := range batch.references {
		if referenced.owner != nil {
			shard.RecycleResponse(referenced.owner)
		}
	}
	clear(batch.references)
	*batch = responseBatch{fields: batch.fields[:framed.HeaderBytes], references: batch.references[:0]}
	responseBatches.Put(batch)
}

func (batch *responseBatch) hasSpace(rowBytes int) bool {
	return !batch.isSealed && batch.byteCount+rowBytes <= responseBatchBytes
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
func (batch *responseBatch) addResponse(tag uint64, response *pb.Response, isExclusive bool) (addedBytes int) {
	fields := batch.fields
	beginResponse := func(bodyBytes int) []byte {
		return binary.AppendUvarint(append(beginField(fields, tagResponses, 1+protowire.SizeVarint(tag)+bodyBytes, 0), tagResponseTag), tag)
	}
	var referenced reference
	if page, row := response.Scan, response.Get.GetRow(); len(page.GetEncodedRows()) >= guard.MinReferencedBytes || len(page.GetCompressedRows()) > 0 {
		rows, rowsField := page.EncodedRows, encodedRowsField
		if len(page.CompressedRows) > 0 { // Within the node, such a page has both forms.
			rows, rowsField = page.CompressedRows, compressedRowsField
		}
		prefix := pb.ScanPage{ReadTimestamp: page.ReadTimestamp, RemainingSpan: page.RemainingSpan, RowCount: page.RowCount}
		prefixBytes := prefix.SizeVT()
		pageBytes := prefixBytes + protowire.SizeTag(rowsField) + protowire.SizeBytes(len(rows))
		fields = beginField(beginResponse(getFieldBytes(pageBytes)), tagScan, pageBytes, prefixBytes)
		_, _ = prefix.MarshalToSizedBufferVT(fields)
		fields = binary.AppendUvarint(protowire.AppendTag(fields, rowsField, protowire.BytesType), uint64(len(rows)))
		if referenced.data = rows; isExclusive {
			referenced.owner = response
		}
	} else if len(row.GetValue()) >= guard.MinReferencedBytes {
		getPrefix := pb.GetResponse{ReadTimestamp: response.Get.ReadTimestamp}
		rowPrefix := pb.Row{Key: row.Key, Timestamp: row.Timestamp}
		rowBytes := rowPrefix.SizeVT() + getFieldBytes(len(row.Value))
		getBytes := getPrefix.SizeVT() + getFieldBytes(rowBytes)
		fields = beginField(beginResponse(getFieldBytes(getBytes)), tagGet, getBytes, getPrefix.SizeVT())
		_, _ = getPrefix.MarshalToSizedBufferVT(fields)
		fields = beginField(fields, tagRow, rowBytes, rowPrefix.SizeVT())
		_, _ = rowPrefix.MarshalToSizedBufferVT(fields)
		fields, referenced.data = beginField(fields, tagValue, len(row.Value), 0), row.Value
	} else {
		size := response.SizeVT()
		fields = beginResponse(size)
		fields = slices.Grow(fields, size)[:len(fields)+size]
		_, _ = response.MarshalToSizedBufferVT(fields)
		if isExclusive {
			shard.RecycleResponse(response)
		}
	}
	addedBytes = len(fields) - len(batch.fields) + len(referenced.data)
	batch.fields, batch.byteCount = fields, batch.byteCount+addedBytes
	if referenced.offset = len(fields); referenced.data != nil {
		batch.references = append(batch.references, referenced)
	}
	return addedBytes
}

// appendMessage appends the parts of the batch's framed message. The first part begins with the header.
func (batch *responseBatch) appendMessage(parts [][]byte) [][]byte {
	framed.AppendLength(batch.fields[:0], batch.byteCount)
	offset := 0
	for _, referenced := range batch.references {
		parts, offset = append(parts, batch.fields[offset:referenced.offset], referenced.data), referenced.offset
	}
	return append(parts, batch.fields[offset:])
}

// getRowBytes returns the size of the rows in a read's result.
func getRowBytes(response *pb.Response) int {
	return len(response.Scan.GetEncodedRows()) + len(response.Get.GetRow().GetValue())
}

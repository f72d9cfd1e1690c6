package client

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
)

// repeatedFieldTag precedes each element of RequestBatch.requests and ScanResponse.rows.
const repeatedFieldTag = 1<<3 | byte(protowire.BytesType)

// receivedBatch is a ResponseBatch whose strings and byte fields alias buffer. The next message
// overwrites both, so anything that outlives a response's handling is cloned.
type receivedBatch struct {
	pb.ResponseBatch
	buffer []byte
}

// streamCodec sends a RequestBatch that is already encoded, and receives into a receivedBatch.
type streamCodec struct{}

func (streamCodec) Name() string { return "proto" }

func (streamCodec) Marshal(message any) (mem.BufferSlice, error) {
	buffer, isBuffer := message.(mem.BufferSlice)
	if !isBuffer {
		return nil, fmt.Errorf("encode request batch: message has type %T, expected mem.BufferSlice", message)
	}
	return buffer, nil
}

func (streamCodec) Unmarshal(data mem.BufferSlice, message any) error {
	batch, isBatch := message.(*receivedBatch)
	if !isBatch {
		return fmt.Errorf("decode response batch: message has type %T, expected *receivedBatch", message)
	}
	data.CopyTo(batch.resizeBuffer(data.Len()))
	return batch.decodeBuffer()
}

func (batch *receivedBatch) resizeBuffer(length int) []byte {
	batch.buffer = slices.Grow(batch.buffer[:0], length)[:length]
	return batch.buffer
}

func (batch *receivedBatch) decodeBuffer() error {
	clear(batch.Responses)
	batch.ResponseBatch = pb.ResponseBatch{Responses: batch.Responses[:0]} // The decoder appends to unknown fields.
	return batch.UnmarshalVTUnsafe(batch.buffer)
}

// getDecodedBytes returns the size of the batch after the decompression of its pages.
func (batch *receivedBatch) getDecodedBytes() int {
	byteCount := len(batch.buffer)
	for _, response := range batch.Responses {
		if compressed := response.Scan.GetCompressedRows(); len(compressed) > 0 {
			length, _ := s2.DecodedLen(compressed) // decompressRows reports the error.
			byteCount += min(length, pb.MaxPageBytes)
		}
	}
	return byteCount
}

// attempt is a copy of what one sending of a call needs.
type attempt struct {
	tag      uint64
	isDirect bool
	id       writeID
	cutoff   Timestamp
	payload  []byte
	// timeout is zero if the request carries none.
	timeout time.Duration
}

// maxAttemptOverheadBytes exceeds what appendAttempt adds to a payload.
const maxAttemptOverheadBytes = 104

// appendAttempt appends one element of a RequestBatch. The fields that differ between attempts
// form a second encoded Request, which the decoder merges with the payload.
func appendAttempt(buffer []byte, clientID uint64, attempt *attempt) []byte {
	envelope := pb.Request{Tag: attempt.tag, Direct: attempt.isDirect}
	if attempt.timeout != 0 {
		envelope.SetTimeout(attempt.timeout)
	}
	if id := attempt.id; id.sequence != 0 {
		envelope.Write = &pb.WriteRequest{
			Id:                       &pb.RequestId{ClientId: clientID, Sequence: id.sequence, Timestamp: uint64(id.timestamp)},
			LowestUnansweredSequence: id.lowestUnanswered,
			AfterTimestamp:           id.afterTimestamp,
			Cutoff:                   uint64(attempt.cutoff),
		}
	}
	size := envelope.SizeVT()
	buffer = protowire.AppendVarint(append(buffer, repeatedFieldTag), uint64(len(attempt.payload)+size))
	buffer = slices.Grow(append(buffer, attempt.payload...), size)
	buffer = buffer[:len(buffer)+size]
	_, _ = envelope.MarshalToSizedBufferVT(buffer) // It fills the end of buffer and cannot fail.
	return buffer
}

// decompressRows sets page.EncodedRows, within a buffer that the caller returns to bufferpool.Shared.
func decompressRows(page *pb.ScanPage) (*[]byte, error) {
	length, err := s2.DecodedLen(page.CompressedRows)
	if err == nil && length > pb.MaxPageBytes {
		err = fmt.Errorf("the rows have %d bytes, expected at most %d", length, pb.MaxPageBytes)
	}
	if err == nil {
		buffer := bufferpool.Shared.Get(length)
		if page.EncodedRows, err = s2.Decode(*buffer, page.CompressedRows); err == nil {
			return buffer, nil
		}
	}
	return nil, newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decompress a scan page: %v", err)
}

// decodePage appends the rows to rows, and allocates nothing per row. They alias encoded.EncodedRows.
func decodePage(encoded *pb.ScanPage, rows []Row) (Page, error) {
	page := Page{ReadTimestamp: Timestamp(encoded.ReadTimestamp)}
	if encoded.RemainingSpan != nil {
		page.HasMore, page.Remaining = true, convertSpan(encoded.RemainingSpan)
	}
	page.Rows = slices.Grow(rows, min(int(encoded.RowCount), len(encoded.EncodedRows)))
	for data := encoded.EncodedRows; len(data) > 0; {
		message, length := cutField(data, repeatedFieldTag)
		row, err := decodeRow(message)
		if length == 0 {
			err = errors.New("malformed field")
		}
		if err != nil {
			return Page{}, newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode row %d of a scan page: %v", len(page.Rows), err)
		}
		page.Rows, data = append(page.Rows, row), data[length:]
	}
	return page, nil
}

// decodeRow reads the layout that nodes write directly, and leaves any other to the generated decoder.
func decodeRow(message []byte) (Row, error) {
	const keyTag, valueTag, timestampTag = 1<<3 | byte(protowire.BytesType), 2<<3 | byte(protowire.BytesType), 3<<3 | byte(protowire.Fixed64Type)
	key, keyLength := cutField(message, keyTag)
	value, valueLength := cutField(message[keyLength:], valueTag)
	if rest := message[keyLength+valueLength:]; len(rest) == 9 && rest[0] == timestampTag {
		return Row{Key: key, Value: value, Timestamp: Timestamp(binary.LittleEndian.Uint64(rest[1:]))}, nil
	}
	var row pb.Row
	err := row.UnmarshalVTUnsafe(message)
	return convertRow(&row), err
}

// convertRow shares the memory of row.
func convertRow(row *pb.Row) Row {
	return Row{Key: slices.Clip(row.Key), Value: slices.Clip(row.Value), Timestamp: Timestamp(row.Timestamp)}
}

// cutField returns the contents and the encoded length of the field that begins data, or a zero
// length unless it has tag. The contents are clipped, so that an append cannot overwrite the next field.
func cutField(data []byte, tag byte) (contents []byte, length int) {
	if len(data) == 0 || data[0] != tag {
		return nil, 0
	}
	contents, length = protowire.ConsumeBytes(data[1:])
	return slices.Clip(contents), max(1+length, 0)
}

package client

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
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
	buffer, isBuffer := message.(mem.Buffer)
	if !isBuffer {
		return nil, fmt.Errorf("encode request batch: message has type %T, expected mem.Buffer", message)
	}
	return mem.BufferSlice{buffer}, nil
}

func (streamCodec) Unmarshal(data mem.BufferSlice, message any) error {
	batch, isBatch := message.(*receivedBatch)
	if !isBatch {
		return fmt.Errorf("decode response batch: message has type %T, expected *receivedBatch", message)
	}
	batch.buffer = slices.Grow(batch.buffer[:0], data.Len())[:data.Len()]
	data.CopyTo(batch.buffer)
	clear(batch.Responses)
	batch.Responses = batch.Responses[:0]
	return batch.UnmarshalVTUnsafe(batch.buffer)
}

// attempt is a copy of what one sending of a call needs.
type attempt struct {
	tag      uint64
	isDirect bool
	id       writeID
	cutoff   Timestamp
	payload  []byte
}

// maxAttemptOverheadBytes exceeds what appendAttempt adds to a payload.
const maxAttemptOverheadBytes = 96

// appendAttempt appends one element of a RequestBatch. The fields that differ between attempts
// form a second encoded Request, which the decoder merges with the payload.
func appendAttempt(buffer []byte, clientID uint64, attempt *attempt) []byte {
	envelope := pb.Request{Tag: attempt.tag, Direct: attempt.isDirect}
	if id := attempt.id; id.sequence != 0 {
		envelope.Write = &pb.WriteRequest{
			Id:                       &pb.RequestId{ClientId: clientID, Sequence: id.sequence, Timestamp: uint64(id.timestamp)},
			LowestUnansweredSequence: id.lowestUnanswered,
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

// decodePage appends the rows to rows, and allocates nothing per row. They alias encoded.EncodedRows.
func decodePage(encoded *pb.ScanPage, rows []Row) (Page, error) {
	page := Page{ReadTimestamp: Timestamp(encoded.ReadTimestamp)}
	if encoded.RemainingSpan != nil {
		page.HasMore, page.Remaining = true, convertSpan(encoded.RemainingSpan)
	}
	page.Rows = slices.Grow(rows, min(int(encoded.RowCount), len(encoded.EncodedRows)))
	var row pb.Row
	for data := encoded.EncodedRows; len(data) > 0; {
		message, length := protowire.ConsumeBytes(data[1:])
		row.Key, row.Value, row.Timestamp = nil, nil, 0
		err := errors.New("malformed field")
		if data[0] == repeatedFieldTag && length >= 0 {
			err = row.UnmarshalVTUnsafe(message)
		}
		if err != nil {
			return Page{}, newError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "decode row %d of a scan page: %v", len(page.Rows), err)
		}
		// Clipping keeps an append by the caller from overwriting the next row.
		page.Rows = append(page.Rows, Row{Key: slices.Clip(row.Key), Value: slices.Clip(row.Value), Timestamp: Timestamp(row.Timestamp)})
		data = data[1+length:]
	}
	return page, nil
}

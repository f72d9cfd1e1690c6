package server

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Protobuf field numbers and tags in kv.proto.
const (
	requestsField   = 1
	tagWriteRequest = 3<<3 | byte(protowire.BytesType)
	tagScanRequest  = 5<<3 | byte(protowire.BytesType)
)

// maxDecodedRequestCount divides a message of many small requests. Decoded and answered at once, they
// would take about 40 times its size, outside every budget.
const maxDecodedRequestCount = 4096

// requestBatch is a RequestBatch that decodes the usual requests with one allocation each, so that
// the loop finds their parts in adjacent cache lines.
type requestBatch struct {
	pb.RequestBatch
	messageBytes int
	// undecoded is the rest of the message.
	undecoded []byte
}

type writeAllocation struct {
	request   pb.Request
	write     pb.WriteRequest
	id        pb.RequestId
	pointers  [2]*pb.Mutation
	mutations [2]pb.Mutation
}

type scanAllocation struct {
	request pb.Request
	scan    pb.ScanRequest
	span    pb.Span
}

func (batch *requestBatch) UnmarshalVTUnsafe(encoded []byte) error {
	batch.messageBytes, batch.undecoded = len(encoded), encoded
	return batch.decodeMore()
}

// decodeMore moves up to maxDecodedRequestCount requests from undecoded to Requests.
func (batch *requestBatch) decodeMore() error {
	for len(batch.undecoded) > 0 && len(batch.Requests) < maxDecodedRequestCount {
		number, wireType, length := protowire.ConsumeField(batch.undecoded)
		if length < 0 {
			return fmt.Errorf("decode a request batch: %w", protowire.ParseError(length))
		}
		field := batch.undecoded[:length]
		if batch.undecoded = batch.undecoded[length:]; number != requestsField {
			continue
		}
		if wireType != protowire.BytesType {
			return fmt.Errorf("decode a request batch: requests has wire type %d, expected %d", wireType, protowire.BytesType)
		}
		_, _, tagBytes := protowire.ConsumeTag(field)
		message, _ := protowire.ConsumeBytes(field[tagBytes:])
		request, err := decodeRequest(message)
		if err != nil {
			return err
		}
		batch.Requests = append(batch.Requests, request)
	}
	if len(batch.undecoded) == 0 {
		batch.undecoded = nil // An idle stream does not retain its last message.
	}
	return nil
}

// decodeRequest gives the generated decoder the messages that it will need, if message begins with
// its operation, as the Go client's do. The decoder merges into those.
func decodeRequest(message []byte) (*pb.Request, error) {
	switch {
	case len(message) == 0:
	case message[0] == tagWriteRequest:
		parts := new(writeAllocation)
		parts.pointers = [...]*pb.Mutation{&parts.mutations[0], &parts.mutations[1]}
		parts.request.Write, parts.write.Id, parts.write.Mutations = &parts.write, &parts.id, parts.pointers[:0]
		if err := parts.request.UnmarshalVTUnsafe(message); err != nil || parts.id.Sequence != 0 { // Otherwise the ID may be absent.
			return &parts.request, err
		}
	case message[0] == tagScanRequest:
		parts := new(scanAllocation)
		parts.request.Scan, parts.scan.Span = &parts.scan, &parts.span
		if err := parts.request.UnmarshalVTUnsafe(message); err != nil || parts.span.SizeVT() != 0 {
			return &parts.request, err
		}
	}
	request := new(pb.Request)
	return request, request.UnmarshalVTUnsafe(message)
}

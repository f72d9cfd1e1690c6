package server

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
)

// Protobuf tags in kv.proto.
const (
	tagRequests     = 1<<3 | byte(protowire.BytesType)
	tagWriteRequest = 3<<3 | byte(protowire.BytesType)
	tagScanRequest  = 5<<3 | byte(protowire.BytesType)
)

// requestBatch is a RequestBatch that decodes the usual requests with one allocation each, so that
// the loop finds their parts in adjacent cache lines.
type requestBatch struct {
	pb.RequestBatch
	messageBytes int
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
	batch.messageBytes = len(encoded)
	for len(encoded) > 0 && encoded[0] == tagRequests {
		message, length := protowire.ConsumeBytes(encoded[1:])
		if length < 0 {
			break
		}
		request, err := decodeRequest(message)
		if err != nil {
			return err
		}
		batch.Requests, encoded = append(batch.Requests, request), encoded[1+length:]
	}
	return batch.RequestBatch.UnmarshalVTUnsafe(encoded)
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

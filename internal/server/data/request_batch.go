package data

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/server/guard"
	"github.com/wilvane/tidemark/internal/server/metrics"
)

// Protobuf field numbers and tags in kv.proto.
const (
	requestsField                                                                = 1
	requestTagField, requestGetField, requestScanField, requestGetTimestampField = 1, 4, 5, 6
	requestMultiGetField, requestGetUsageField, requestMultiScanField            = 9, 10, 11
	tagWriteRequest                                                              = 3<<3 | byte(protowire.BytesType)
	tagGetRequest                                                                = requestGetField<<3 | byte(protowire.BytesType)
	tagScanRequest                                                               = requestScanField<<3 | byte(protowire.BytesType)
)

// maxDecodedRequestCount divides a message of many small requests. Answered at once, they would take
// about 40 times its size, outside every budget.
const maxDecodedRequestCount = 4096

// The usual requests are decoded with one allocation each, so that the loop finds their parts in
// adjacent cache lines.
type writeAllocation struct {
	request   pb.Request
	write     pb.WriteRequest
	id        pb.RequestId
	pointers  [2]*pb.Mutation
	mutations [2]pb.Mutation
}

type getAllocation struct {
	request pb.Request
	get     pb.GetRequest
}

type scanAllocation struct {
	request pb.Request
	scan    pb.ScanRequest
	span    pb.Span
}

// cutRequest splits the first request from an encoded RequestBatch. message is nil if there is none.
func cutRequest(batch []byte) (message, rest []byte, err error) {
	for len(batch) > 0 {
		number, wireType, value, rest, err := guard.CutField(batch)
		switch {
		case err != nil:
			return nil, nil, fmt.Errorf("decode a request batch: %w", err)
		case number != requestsField:
			batch = rest
		case wireType != protowire.BytesType:
			return nil, nil, fmt.Errorf("decode a request batch: requests has wire type %d, expected %d", wireType, protowire.BytesType)
		default:
			return value, rest, nil
		}
	}
	return nil, nil, nil
}

// decodeEnvelope returns the tag and the kind of a request that is refused before it is decoded.
func decodeEnvelope(message []byte) (tag uint64, kind metrics.Operation, err error) {
	kind = metrics.OperationWrite
	for len(message) > 0 {
		number, _, value, rest, err := guard.CutField(message)
		if err != nil {
			return 0, 0, fmt.Errorf("decode a request: %w", err)
		}
		switch message = rest; number {
		case requestTagField:
			tag, _ = protowire.ConsumeVarint(value)
		case requestGetField:
			kind = metrics.OperationGet
		case requestScanField:
			kind = metrics.OperationScan
		case requestGetTimestampField:
			kind = metrics.OperationGetTimestamp
		case requestMultiGetField:
			kind = metrics.OperationMultiGet
		case requestMultiScanField:
			kind = metrics.OperationMultiScan
		case requestGetUsageField:
			kind = metrics.OperationGetUsage
		}
	}
	return tag, kind, nil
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
	case message[0] == tagGetRequest:
		parts := new(getAllocation)
		parts.request.Get = &parts.get
		return &parts.request, parts.request.UnmarshalVTUnsafe(message)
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

package guard

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/admission"
)

// Decoding turns an operation of 2 bytes into about DecodedOperationBytes, so the operations of a
// message above MaxUncountedBytes are counted first.
const (
	DecodedOperationBytes = admission.DecodedOperationBytes
	MaxUncountedBytes     = 16 << 10
	MaxOperationCount     = pb.MaxBatchBytes / pb.OperationOverheadBytes
)

// EstimateDecodedBytes returns the memory that encoded needs once it is decoded into a message of the
// type of prototype, or an error if it has more operations than any valid request. It does not allocate.
func EstimateDecodedBytes(prototype proto.Message, encoded []byte) (int64, *pb.Error) {
	count, err := countOperations(prototype.ProtoReflect().Descriptor(), encoded)
	if err != nil {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request of %d bytes is malformed: %v", len(encoded), err)
	}
	if count > MaxOperationCount {
		return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request has %d operations, which count as %d bytes, above the limit of %d",
			count, count*pb.OperationOverheadBytes, pb.MaxBatchBytes)
	}
	return admission.GetRequestBytes(len(encoded), count), nil
}

// countOperations counts the elements of the repeated fields at any depth.
func countOperations(descriptor protoreflect.MessageDescriptor, encoded []byte) (count int, err error) {
	var field protoreflect.FieldDescriptor
	for len(encoded) > 0 {
		number, wireType, value, rest, err := CutField(encoded)
		if err != nil {
			return 0, err
		}
		if encoded = rest; field == nil || field.Number() != number {
			field = descriptor.Fields().ByNumber(number)
		}
		switch {
		case field == nil:
		case field.IsList():
			count++ // No element of a request has a repeated field of its own.
		case field.Message() != nil && wireType == protowire.BytesType:
			nestedCount, err := countOperations(field.Message(), value)
			if err != nil {
				return 0, err
			}
			count += nestedCount
		}
	}
	return count, nil
}

// CutField splits the first field from encoded. value omits the tag, and the length if there is one.
func CutField(encoded []byte) (number protowire.Number, wireType protowire.Type, value, rest []byte, err error) {
	number, wireType, tagBytes := protowire.ConsumeTag(encoded)
	if tagBytes < 0 {
		return 0, 0, nil, nil, protowire.ParseError(tagBytes)
	}
	var length int
	if encoded = encoded[tagBytes:]; wireType == protowire.BytesType {
		value, length = protowire.ConsumeBytes(encoded)
	} else {
		length = protowire.ConsumeFieldValue(number, wireType, encoded)
		value = encoded[:max(length, 0)]
	}
	return number, wireType, value, encoded[max(length, 0):], protowire.ParseError(length)
}

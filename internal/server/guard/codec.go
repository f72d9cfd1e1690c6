package guard

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	pb "github.com/wilvane/tidemark/api/tidemarkpb"
	"github.com/wilvane/tidemark/internal/bufferpool"
)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// Codec is gRPC's protobuf codec, using the generated vtprotobuf methods of our own messages.
type Codec struct{}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return "proto" }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case mem.BufferSlice: // It is encoded already.
		return message, nil
	case generatedMessage:
		buffer := bufferpool.Shared.Get(message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(*buffer)
		return mem.BufferSlice{mem.NewBuffer(buffer, bufferpool.Shared)}, err
	case proto.Message:
		encoded, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	return nil, fmt.Errorf("cannot marshal a %T", value)
}

// EncodedMessage receives a message that is decoded only once it has been admitted.
type EncodedMessage []byte

// Unmarshal copies the message once. Its keys and values point into that copy.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	encoded := data.Materialize()
	if message, isEncoded := value.(*EncodedMessage); isEncoded {
		*message = encoded
		return nil
	}
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("cannot unmarshal a %T", value)
	}
	if failure := decodeMessage(encoded, message); failure != nil {
		return failure
	}
	return nil
}

// decodeMessage fills message, whose keys and values may then point into encoded.
func decodeMessage(encoded []byte, message proto.Message) *pb.Error {
	var err error
	if generated, isGenerated := message.(generatedMessage); isGenerated {
		err = generated.UnmarshalVTUnsafe(encoded)
	} else {
		err = proto.Unmarshal(encoded, message)
	}
	if err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "request of %d bytes is malformed: %v", len(encoded), err)
	}
	return nil
}

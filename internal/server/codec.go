package server

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/wilvane/tidemark/internal/bufferpool"
)

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// codec is gRPC's protobuf codec, using the generated vtprotobuf methods of our own messages.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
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

// encodedMessage receives a message that is decoded only once it has been admitted.
type encodedMessage []byte

// Unmarshal copies the message once. Its keys and values point into that copy.
func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	encoded := data.Materialize()
	if message, isEncoded := value.(*encodedMessage); isEncoded {
		*message = encoded
		return nil
	}
	message, isMessage := value.(proto.Message)
	if !isMessage {
		return fmt.Errorf("cannot unmarshal a %T", value)
	}
	if len(encoded) > maxUncountedBytes {
		if _, failure := estimateDecodedBytes(message, encoded); failure != nil {
			return failure
		}
	}
	if generated, isGenerated := value.(generatedMessage); isGenerated {
		return generated.UnmarshalVTUnsafe(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

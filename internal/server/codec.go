package server

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// bufferPool has a tier for each power of two, because gRPC clears a buffer's whole capacity, and
// its default pool has no tier between 32 KiB and 1 MiB.
var bufferPool = mem.NewTieredBufferPool(1<<10, 1<<11, 1<<12, 1<<13, 1<<14, 1<<15, 1<<16, 1<<17, 1<<18, 1<<19, 1<<20, 1<<21)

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
	case generatedMessage:
		buffer := bufferPool.Get(message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(*buffer)
		return mem.BufferSlice{mem.NewBuffer(buffer, bufferPool)}, err
	case proto.Message:
		encoded, err := proto.Marshal(message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	return nil, fmt.Errorf("cannot marshal a %T", value)
}

// Unmarshal copies the message once. Its keys and values point into that copy.
func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case generatedMessage:
		return message.UnmarshalVTUnsafe(data.Materialize())
	case proto.Message:
		return proto.Unmarshal(data.Materialize(), message)
	}
	return fmt.Errorf("cannot unmarshal a %T", value)
}

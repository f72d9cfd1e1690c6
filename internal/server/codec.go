package server

import (
	"fmt"
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// maxPooledBufferBits is the logarithm of the largest capacity that is reused.
const maxPooledBufferBits = 21

// tieredPool is a mem.BufferPool with a tier for each power of two. Unlike gRPC's pools, it does not
// clear a buffer: the codec and gRPC's frame reader overwrite every byte that they ask for.
type tieredPool [maxPooledBufferBits + 1]sync.Pool

var bufferPool = &tieredPool{}

func (pool *tieredPool) Get(length int) *[]byte {
	tier := bits.Len(uint(max(length, 1) - 1))
	if tier > maxPooledBufferBits {
		return new(make([]byte, length))
	}
	if buffer, found := pool[tier].Get().(*[]byte); found {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<tier))
}

func (pool *tieredPool) Put(buffer *[]byte) {
	if tier := bits.Len(uint(cap(*buffer))) - 1; tier >= 0 && tier <= maxPooledBufferBits {
		pool[tier].Put(buffer)
	}
}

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

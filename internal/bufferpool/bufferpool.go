// Package bufferpool provides the buffers of gRPC messages and frames.
package bufferpool

import (
	"math/bits"
	"sync"
)

// maxPooledBits is the logarithm of the largest capacity that is reused.
const maxPooledBits = 21

// Pool is a mem.BufferPool with a tier for each power of two. Unlike gRPC's pools, it does not
// clear a buffer: the codecs and gRPC's frame reader overwrite every byte that they ask for.
type Pool [maxPooledBits + 1]sync.Pool

// Shared is the process's pool.
var Shared = &Pool{}

// Get returns a buffer of the given length, with arbitrary contents.
func (pool *Pool) Get(length int) *[]byte {
	tier := bits.Len(uint(max(length, 1) - 1))
	if tier > maxPooledBits {
		return new(make([]byte, length))
	}
	if buffer, found := pool[tier].Get().(*[]byte); found {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<tier))
}

// Put takes a buffer that nothing references any more.
func (pool *Pool) Put(buffer *[]byte) {
	if tier := bits.Len(uint(cap(*buffer))) - 1; tier >= 0 && tier <= maxPooledBits {
		pool[tier].Put(buffer)
	}
}

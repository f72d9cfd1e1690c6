package osenv

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// EnableHugePages asks the kernel to back the next heapBytes of the Go heap with transparent huge
// pages. Call it once, at startup. Random reads of write buffers and cached blocks then miss the
// TLB far less often, which matters most in virtual machines.
//
// The runtime has no such setting, but it never unmaps its heap. So this maps the address range by
// allocating it, without touching it, advises the kernel, and frees it for later allocations.
func EnableHugePages(heapBytes int64) (heap HugeHeap) {
	// The runtime clears, and so touches, all of an allocation that overlaps used memory.
	const pieceBytes = 32 << 20
	var pieces [][]byte
	for range heapBytes / pieceBytes {
		piece := make([]byte, pieceBytes)
		if unix.Madvise(piece, unix.MADV_HUGEPAGE) != nil {
			break // The kernel has no huge pages.
		}
		if address := uintptr(unsafe.Pointer(&piece[0])); len(pieces) == 0 {
			heap = HugeHeap{address, address + pieceBytes}
		} else {
			heap = HugeHeap{min(heap.start, address), max(heap.end, address+pieceBytes)}
		}
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	return heap
}

// HugeHeap is the address range that the heap grows into. The zero value is empty.
type HugeHeap struct{ start, end uintptr }

// PopulateAhead faults in the pages that the heap is about to grow into, until ctx ends. In a virtual
// machine the first touch of a huge page can take 10 ms, which would otherwise stall the event loop.
// The runtime allocates at the lowest free address, so those pages follow the bytes that it retains.
func (heap HugeHeap) PopulateAhead(ctx context.Context) {
	const interval, pageBytes, maxLeadBytes = 100 * time.Millisecond, 2 << 20, 256 << 20
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	for previousBytes := uint64(0); ctx.Err() == nil; sleepUntilNextPeriod(interval) {
		metrics.Read(samples)
		retainedBytes := samples[0].Value.Uint64() + samples[1].Value.Uint64() + samples[2].Value.Uint64()
		if retainedBytes > previousBytes {
			endBytes := min(retainedBytes+min(4*(retainedBytes-previousBytes), maxLeadBytes), samples[3].Value.Uint64()+samples[1].Value.Uint64())
			for page := (heap.start + uintptr(retainedBytes)) &^ (pageBytes - 1); page+pageBytes <= min(heap.start+uintptr(endBytes), heap.end); page += pageBytes {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, unix.MADV_POPULATE_WRITE) // Without it, the first use faults.
			}
		}
		previousBytes = retainedBytes
	}
}

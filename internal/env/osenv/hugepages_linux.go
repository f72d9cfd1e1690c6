package osenv

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// EnableHugePages asks the kernel to back the next heapBytes of the Go heap with transparent huge
// pages. Call it once, at startup. Random reads of write buffers and cached blocks then miss the
// TLB far less often, which matters most in virtual machines.
//
// The runtime has no such setting, but it never unmaps its heap. So this maps the address range by
// allocating it, without touching it, advises the kernel, and frees it for later allocations.
func EnableHugePages(heapBytes int64) {
	// The runtime clears, and so touches, all of an allocation that overlaps used memory.
	const pieceBytes = 32 << 20
	var pieces [][]byte
	for range heapBytes / pieceBytes {
		piece := make([]byte, pieceBytes)
		if unix.Madvise(piece, unix.MADV_HUGEPAGE) != nil {
			break // The kernel has no huge pages.
		}
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}

package osenv

import (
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
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE) // A kernel without them uses small pages.
	debug.FreeOSMemory()
}

package osenv

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// RequestHugeCodePages asks the kernel to map the program's code with huge pages. A cycle runs a little of many
// packages, which otherwise misses the instruction TLB. A kernel or file system without that support keeps small pages.
func RequestHugeCodePages() {
	mappings, _ := os.ReadFile("/proc/self/maps")
	start, end := findHugePageRange(string(mappings), reflect.ValueOf(RequestHugeCodePages).Pointer())
	for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
	}
}

// findHugePageRange returns the whole huge pages of the mapping that contains address, or zeros. mappings has
// the format of /proc/self/maps.
func findHugePageRange(mappings string, address uintptr) (start, end uintptr) {
	const offsetMask = 2<<20 - 1
	for line := range strings.Lines(mappings) {
		_, err := fmt.Sscanf(line, "%x-%x", &start, &end)
		alignedStart, alignedEnd := (start+offsetMask)&^offsetMask, end&^offsetMask
		if err == nil && start <= address && address < end && alignedStart < alignedEnd {
			return alignedStart, alignedEnd
		}
	}
	return 0, 0
}

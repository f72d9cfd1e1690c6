package prefetch

import "unsafe"

//go:noescape
func loadRange(address unsafe.Pointer, length uintptr)

//go:build !amd64

package prefetch

import "unsafe"

func loadRange(unsafe.Pointer, uintptr) {}

// Package prefetch starts loading memory into the CPU cache without waiting for it, so that
// several cache misses overlap.
package prefetch

import "unsafe"

// LoadSlice prefetches the elements of slice. It has no observable effect.
func LoadSlice[T any](slice []T) {
	if len(slice) > 0 {
		loadRange(unsafe.Pointer(&slice[0]), uintptr(len(slice))*unsafe.Sizeof(slice[0])) //nolint:gosec // The address is not dereferenced.
	}
}

// LoadValue prefetches *pointer, unless pointer is nil. It has no observable effect.
func LoadValue[T any](pointer *T) {
	if pointer != nil {
		loadRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) //nolint:gosec // The address is not dereferenced.
	}
}

// LoadFields prefetches the fields of *pointer that precede endField, which is one of them. It has no observable effect.
func LoadFields[T, Field any](pointer *T, endField *Field) {
	start, end := unsafe.Pointer(pointer), unsafe.Pointer(endField) //nolint:gosec // The addresses are not dereferenced.
	loadRange(start, uintptr(end)-uintptr(start))
}

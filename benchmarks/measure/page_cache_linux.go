package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// evictAbove evicts the extent from the page cache if more than limitBytes of it are cached. Otherwise it returns that size.
func (extent extent) evictAbove(limitBytes int64) (cachedBytes int64, err error) {
	descriptor, err := unix.Open(extent.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	var status unix.Cachestat_t
	byteRange := unix.CachestatRange{Off: uint64(extent.offset), Len: uint64(extent.byteCount)}
	if err := unix.Cachestat(uint(descriptor), &byteRange, &status, 0); err != nil {
		return 0, err
	}
	if cachedBytes = int64(status.Cache) * int64(os.Getpagesize()); cachedBytes <= limitBytes {
		return cachedBytes, nil
	}
	return 0, unix.Fadvise(descriptor, extent.offset, extent.byteCount, unix.FADV_DONTNEED)
}

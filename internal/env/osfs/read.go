package osfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// readFlagDontCache is RWF_DONTCACHE, which ext4 and XFS support from Linux 6.17.
const readFlagDontCache = 0x80

// IsResident implements env.File. It returns false before Linux 6.5.
func (handle file) IsResident(offset, length int64) bool {
	count, err := handle.countResidentPages(offset, length)
	pageBytes := int64(os.Getpagesize())
	return err == nil && count > (offset+length-1)/pageBytes-offset/pageBytes
}

func (handle file) countResidentPages(offset, length int64) (int64, error) {
	var counts unix.Cachestat_t
	err := unix.Cachestat(uint(handle.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &counts, 0)
	return int64(counts.Cache), err
}

// TryReadAt implements env.File.
func (handle file) TryReadAt(destination []byte, offset int64) bool {
	if count, _ := unix.Preadv2(int(handle.Fd()), [][]byte{destination}, offset, unix.RWF_NOWAIT); count == len(destination) {
		return true
	}
	handle.StartReadahead(offset, int64(len(destination))) // Only recent kernels have started the read themselves.
	return false
}

// ReadOnceAt implements env.File.
func (handle file) ReadOnceAt(destination []byte, offset int64) (int, error) {
	if count, _ := unix.Preadv2(int(handle.Fd()), [][]byte{destination}, offset, readFlagDontCache); count == len(destination) {
		return count, nil
	}
	return handle.ReadAt(destination, offset) // It also reports any error.
}

// DisableReadahead implements env.File.
func (handle file) DisableReadahead() {
	_ = unix.Fadvise(int(handle.Fd()), 0, 0, unix.FADV_RANDOM) // It is only advice.
}

// EvictPages implements env.File.
func (handle file) EvictPages(endOffset int64) {
	if endOffset > 0 { // A length of zero means the whole file.
		_ = unix.Fadvise(int(handle.Fd()), 0, endOffset, unix.FADV_DONTNEED)
	}
}

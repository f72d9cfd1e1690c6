package env

// MaxDirectReadCount bounds the direct reads that a DirectReadQueue has in progress. Further ones fail.
const MaxDirectReadCount = 256

// DirectRead is a disk read that bypasses the kernel's page cache, and occupies no thread until the disk answers.
type DirectRead struct {
	// The address and length of Buffer, and Offset, are multiples of DirectBlockBytes. The range may extend beyond the file.
	Buffer []byte
	Offset int64
	// Done runs on the loop, with the number of bytes that were read. That is zero after any error, which ReadAt can then report.
	Done func(byteCount int)
	// Descriptor is set by PrepareRead.
	Descriptor int
}

// DirectReader reads one File. It is safe for concurrent use.
type DirectReader interface {
	// PrepareRead binds read to the file. The caller then passes it to the returned queue, before it closes the file.
	// All files of an FS have the same queue. It may block.
	PrepareRead(read *DirectRead) DirectReadQueue
}

// DirectReadQueue starts direct reads. It is safe for concurrent use.
type DirectReadQueue interface {
	// StartReads passes reads to the disk together. It usually takes microseconds, but may block. It does not retain the slice.
	StartReads(reads []*DirectRead)
}

package table

// ReadMode says what a read may wait for. One that needs more fails with ErrWouldBlock. The zero value is ReadBlocking.
type ReadMode struct {
	access access
	// fetches may be nil.
	fetches *Fetches
}

type access uint8

const (
	accessBlocking access = iota
	accessNonBlocking
	accessStarting // As accessNonBlocking, but it records no miss, because a blocking read follows.
	accessCached
	accessOnce
)

// The read modes. They are constants.
var (
	ReadBlocking = ReadMode{}
	// ReadNonBlocking reads the kernel's page cache, and has the disk start on what that lacks.
	ReadNonBlocking = ReadMode{access: accessNonBlocking}
	// ReadCached reads the block cache and small ranges of the kernel's, and never uses the disk.
	ReadCached = ReadMode{access: accessCached}
	// readOnce is as ReadBlocking, but adds nothing to any cache.
	readOnce = ReadMode{access: accessOnce}
)

// WithFetches returns the mode of a read that uses fetches. Unless it may block, it records there what it lacks.
func (mode ReadMode) WithFetches(fetches *Fetches) ReadMode { return ReadMode{mode.access, fetches} }

// IsBlocking reports whether the read may wait for the disk.
func (mode ReadMode) IsBlocking() bool { return mode.access == accessBlocking }

// IsCached reports whether the read may run on the loop.
func (mode ReadMode) IsCached() bool { return mode.access == accessCached }

// NeedsFetch reports whether the attempt has recorded an extent, after whose fetch the read will be repeated.
func (mode ReadMode) NeedsFetch() bool { return mode.fetches != nil && mode.fetches.HasUnstarted() }

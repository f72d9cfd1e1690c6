package osfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which needs no journal commit when the size is unchanged.
// Other systems use os.File.Sync.
func (handle file) Sync() error {
	for {
		err := unix.Fdatasync(int(handle.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: handle.Name(), Err: err}
		}
	}
}

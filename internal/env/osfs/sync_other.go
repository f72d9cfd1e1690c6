//go:build !linux

package osfs

// StartWriteback implements env.File. Only Linux has the system call.
func (file) StartWriteback() error { return nil }

// StartReadahead implements env.File.
func (file) StartReadahead(int64, int64) {}

//go:build !linux

package osfs

// StartWriteback implements env.File. Only Linux has the system call.
func (file) StartWriteback() error { return nil }

//go:build !linux

package osenv

// EnableHugePages does nothing on this system.
func EnableHugePages(int64) {}

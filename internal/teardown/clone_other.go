//go:build !amd64

package teardown

import "golang.org/x/sys/unix"

func cloneHolder(_, _ uintptr, _ *byte) int { return -int(unix.ENOSYS) }

//go:build !linux

package local

import "syscall"

// getProcessAttributes puts a node in its own session, out of reach of the terminal's signals.
func getProcessAttributes(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

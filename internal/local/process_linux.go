package local

import "syscall"

// getProcessAttributes puts a node in its own session, out of reach of the terminal's signals.
func getProcessAttributes(isDetached bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if !isDetached {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}

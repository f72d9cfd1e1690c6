//go:build !linux

package probe

const directFlag = 0

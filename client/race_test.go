//go:build race

package client_test

// valueSizeDivisor shrinks the values of the largest writes. The race detector takes a page fault
// for every 2 KiB of a new buffer, so copying megabytes stalls a node's loop past the failure timeout.
const valueSizeDivisor = 32

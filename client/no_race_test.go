//go:build !race

package client_test

const valueSizeDivisor = 1

package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOpenTablesFitBesideTheClientsDescriptors(t *testing.T) {
	for descriptorLimit, expected := range map[int]int{minDescriptorLimit: 42, 1024: 170, 1 << 20: 65536} {
		assert.Equal(t, expected, makeStoreBudgets(1<<30, descriptorLimit).OpenTableCount, "limit %d", descriptorLimit)
	}
}

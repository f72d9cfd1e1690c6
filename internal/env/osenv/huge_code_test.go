package osenv

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHugePageRangeLiesWithinOneMapping(t *testing.T) {
	const mappings = "00401000-010f3000 r-xp 00000000 fe:00 12 /bin/tidemark\n010f3000-01100000 r--p 00cf3000 fe:00 12 /bin/tidemark\n"
	for address, expected := range map[uintptr][2]uintptr{0x401000: {0x600000, 0x1000000}, 0x10f3000: {}, 0x1100000: {}} {
		start, end := findHugePageRange(mappings, address)
		require.Equal(t, expected, [2]uintptr{start, end}, "address %#x", address)
	}
}

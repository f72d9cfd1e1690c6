package local

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestMemoryHighIsTheLowestOfTheCgroupAndItsAncestors(t *testing.T) {
	require.Equal(t, uint64(math.MaxUint64), readMemoryHigh(fstest.MapFS{}))
	require.Equal(t, uint64(1000), readMemoryHigh(fstest.MapFS{
		"proc/self/cgroup":                {Data: []byte("1:cpu:/other\n0::/a/b/c\n")},
		"sys/fs/cgroup/other/memory.high": {Data: []byte("1\n")},
		"sys/fs/cgroup/a/memory.high":     {Data: []byte("1000\n")},
		"sys/fs/cgroup/a/b/memory.high":   {Data: []byte("max\n")},
		"sys/fs/cgroup/a/b/c/memory.high": {Data: []byte("2000\n")},
	}))
}

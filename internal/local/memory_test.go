package local

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/KimMachineGun/automemlimit/memlimit"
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

func TestDefaultMemoryIsHalfOfTheLowerOfMachineAndCgroup(t *testing.T) {
	for _, test := range []struct {
		getCgroupBytes memlimit.Provider
		expectedBytes  int64
	}{
		{memlimit.Limit(600), 300},
		{memlimit.Limit(2250), 500},
		{func() (uint64, error) { return 0, memlimit.ErrNoLimit }, 500},
	} {
		actualBytes, err := computeDefaultMemoryBytes(memlimit.Limit(1000), test.getCgroupBytes, fstest.MapFS{})
		require.NoError(t, err)
		require.Equal(t, test.expectedBytes, actualBytes)
	}
}

package chaos

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
)

func TestUnsyncedWritesStayOutsideTheHeap(t *testing.T) {
	const blockCount, blockBytes = 512, 64 << 10
	path, block := filepath.Join(t.TempDir(), "table"), bytes.Repeat([]byte{7}, blockBytes)
	inner, err := osfs.New().Create(path)
	require.NoError(t, err)
	defer inner.Close()
	file := &bufferedFile{inner, &unsyncedWrites{}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range int64(blockCount) {
		_, err := file.WriteAt(block, index*blockBytes)
		require.NoError(t, err)
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(blockCount*blockBytes/4))

	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Empty(t, stored)
	require.NoError(t, file.Sync())
	stored, err = os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bytes.Repeat(block, blockCount), stored))
}

package main

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPageCacheIsLimited(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "tables"), 0o700))
	file, err := os.Create(filepath.Join(directory, "tables", "1.table"))
	require.NoError(t, err)
	defer file.Close()
	whole := extent{path: file.Name(), byteCount: 8 * extentBytes}
	_, err = file.Write(make([]byte, whole.byteCount))
	require.NoError(t, errors.Join(err, file.Sync()))
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &fileSystem))
	if cachedBytes, err := whole.evictAbove(math.MaxInt64); cachedBytes < whole.byteCount || fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skipf("file system %#x cannot report or evict cached pages: %d bytes cached, error %v", fileSystem.Type, cachedBytes, err)
	}

	require.NoError(t, limitPageCache(directory, 3*extentBytes))
	cachedBytes, err := whole.evictAbove(math.MaxInt64)
	require.NoError(t, err)
	require.Positive(t, cachedBytes)
	require.LessOrEqual(t, cachedBytes, int64(3*extentBytes))
}

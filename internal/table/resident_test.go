package table

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
)

func TestCachedModeReadsOnlySmallResidentRangesOfOpenFiles(t *testing.T) {
	system := memfs.New(rand.New(rand.NewPCG(0, 0)))
	table := &Table{store: NewStore(Options{FS: system, Directory: "/", MaxOpenFiles: 1}), Number: 1}
	files := &table.store.files
	content := make([]byte, 2*maxResidentReadBytes)
	content[1] = 7
	handle, err := system.Create(files.getPath(1))
	require.NoError(t, err)
	_, err = handle.WriteAt(content, 0)
	require.NoError(t, err)
	const residentBytes, uncachedBytes = 4 + 1, 4 + 3
	require.True(t, handle.IsResident(0, residentBytes) && handle.IsResident(0, maxResidentReadBytes+1))
	require.False(t, handle.IsResident(0, uncachedBytes))
	readPrefix := func(byteCount int, mode ReadMode) error {
		destination := make([]byte, byteCount)
		err := table.readAt(destination, 0, mode)
		if err == nil {
			require.Equal(t, content[:byteCount], destination)
		}
		return err
	}

	require.ErrorIs(t, readPrefix(residentBytes, ReadCached), ErrWouldBlock, "the file is not open")
	require.NoError(t, readPrefix(uncachedBytes, ReadNonBlocking))
	require.NoError(t, readPrefix(residentBytes, ReadCached))
	require.ErrorIs(t, readPrefix(uncachedBytes, ReadCached), ErrWouldBlock)
	require.ErrorIs(t, readPrefix(maxResidentReadBytes+1, ReadCached), ErrWouldBlock)
	files.mutex.Lock()
	defer files.mutex.Unlock()
	require.ErrorIs(t, readPrefix(residentBytes, ReadCached), ErrWouldBlock, "another goroutine may be opening a file")
}

package memfs_test

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/env/osfs"
)

func newSystem(seed uint64) *memfs.FS { return memfs.New(rand.New(rand.NewPCG(seed, 0))) }

func writeFile(t *testing.T, system env.FS, name string, data []byte) env.File {
	t.Helper()
	file, err := system.Create(name)
	require.NoError(t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	return file
}

func TestBothImplementationsFollowTheContract(t *testing.T) {
	for name, system := range map[string]env.FS{"memfs": newSystem(1), "osfs": osfs.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			first, second := filepath.Join(directory, "first"), filepath.Join(directory, "second")
			_, err := system.Create(first)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, system.MakeDirectory(directory))
			file := writeFile(t, system, first, []byte("abcdef"))
			require.NoError(t, file.Truncate(2))
			_, err = file.WriteAt([]byte("z"), 3)
			require.NoError(t, err)
			require.NoError(t, file.Sync())
			require.NoError(t, system.Rename(first, second))
			require.NoError(t, system.SyncDirectory(directory))
			names, err := system.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"second"}, names)
			require.NoError(t, system.Remove(second))
			_, err = system.Open(second)
			require.ErrorIs(t, err, fs.ErrNotExist)

			buffer := make([]byte, 8)
			count, err := file.ReadAt(buffer, 0)
			require.ErrorIs(t, err, io.EOF)
			require.Equal(t, "ab\x00z", string(buffer[:count]))
			size, err := file.GetSize()
			require.NoError(t, err)
			require.EqualValues(t, 4, size)
			require.NoError(t, file.Close())
			usage, err := system.GetDiskUsage(directory)
			require.NoError(t, err)
			require.Positive(t, usage.TotalBytes)
		})
	}
}

func TestCrashKeepsSyncedDataAndLosesOrTearsTheRest(t *testing.T) {
	synced, unsynced := bytes.Repeat([]byte{1}, 100), bytes.Repeat([]byte{2}, 10_000)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		system := newSystem(seed)
		file := writeFile(t, system, "log", synced)
		require.NoError(t, file.Sync())
		require.NoError(t, system.SyncDirectory("."))
		_, err := file.WriteAt(unsynced, 100)
		require.NoError(t, err)
		require.NoError(t, writeFile(t, system, "unlinked", synced).Sync())
		clone := system.Clone()
		system.Crash()

		require.ErrorIs(t, file.Sync(), fs.ErrClosed)
		require.Len(t, clone.ReadFile("log"), 10_100)
		actual := system.ReadFile("log")
		require.Equal(t, synced, actual[:100])
		outcomes["lost"] = outcomes["lost"] || len(actual) == 100
		outcomes["kept"] = outcomes["kept"] || bytes.Equal(actual[100:], unsynced)
		outcomes["torn"] = outcomes["torn"] || bytes.Contains(actual, []byte{0, 2})
		outcomes["name lost"] = outcomes["name lost"] || system.ReadFile("unlinked") == nil
	}
	require.Equal(t, map[string]bool{"lost": true, "kept": true, "torn": true, "name lost": true}, outcomes)
}

func TestRetryAfterFailedSyncDoesNotMakeDataDurable(t *testing.T) {
	lossCount := 0
	for seed := range uint64(20) {
		system := newSystem(seed)
		file := writeFile(t, system, "log", []byte("data"))
		require.NoError(t, system.SyncDirectory("."))
		system.FailAfter(0)
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.True(t, system.HasFailed())
		system.FailAfter(-1)
		require.NoError(t, file.Sync())
		require.Equal(t, "data", string(system.ReadFile("log")))
		system.Crash()
		if string(system.ReadFile("log")) != "data" {
			lossCount++
		}
	}
	require.Positive(t, lossCount)
}

func TestCapacityAndCorruption(t *testing.T) {
	system := newSystem(1)
	system.SetCapacity(4)
	file := writeFile(t, system, "table", []byte("data"))
	_, err := file.WriteAt([]byte("x"), 4)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.False(t, system.Corrupt("table", 4))
	require.True(t, system.Corrupt("table", 0))
	require.NotEqual(t, "data", string(system.ReadFile("table")))
}

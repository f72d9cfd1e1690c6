package osfs

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/env"
)

// createDirectFile returns a file that was renamed after it was opened, and one aligned block of data.
func createDirectFile(t *testing.T) (*DirectFS, *directFile, []byte) {
	system, err := NewDirect()
	if err != nil {
		t.Skipf("no AIO: %v", err)
	}
	path := filepath.Join(t.TempDir(), "file")
	created, err := system.Create(path)
	require.NoError(t, err)
	require.NoError(t, system.Rename(path, path+".renamed"))
	block, err := unix.Mmap(-1, 0, env.DirectBlockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, system.Close())
		require.NoError(t, created.Close())
		require.NoError(t, unix.Munmap(block))
	})
	handle := created.(*directFile)
	if handle.openOnce.Do(handle.openDirect); handle.direct == nil {
		t.Skip("the temporary directory has no direct I/O")
	}
	copy(block, bytes.Repeat([]byte("data"), len(block)))
	return system, handle, block
}

func waitForWrite(system *DirectFS, results *[]error) {
	for count := len(*results); len(*results) == count; system.FinishWrite() {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(system.GetEventDescriptor()), Events: unix.POLLIN}}, -1)
	}
}

func TestDirectWriteReplacesCachedContents(t *testing.T) {
	system, handle, block := createDirectFile(t)
	_, err := handle.WriteAt(make([]byte, 2*len(block)), 0)
	require.NoError(t, err)
	var results []error
	recordResult := func(err error) { results = append(results, err) }
	require.False(t, handle.StartDirectWrite(block, 100, recordResult), "unaligned offset")
	require.False(t, handle.StartDirectWrite(block[:100], 0, recordResult), "unaligned length")
	for _, offset := range []int64{env.DirectBlockBytes, 2 * env.DirectBlockBytes} {
		require.True(t, handle.StartDirectWrite(block, offset, recordResult))
		require.False(t, handle.StartDirectWrite(block, 0, recordResult), "concurrent write")
		waitForWrite(system, &results)
	}
	system.FinishWrite()
	require.Equal(t, []error{nil, nil}, results)
	actual := make([]byte, 3*len(block))
	_, err = handle.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, bytes.Join([][]byte{make([]byte, len(block)), block, block}, nil), actual)
}

func TestRefusedDirectWriteLeavesNoWriteInProgress(t *testing.T) {
	system, handle, block := createDirectFile(t)
	readOnly, err := os.Open(handle.Name() + ".renamed")
	require.NoError(t, err)
	defer readOnly.Close()
	var results []error
	recordResult, writable := func(err error) { results = append(results, err) }, handle.direct
	handle.direct = readOnly
	require.False(t, handle.StartDirectWrite(block, 0, recordResult))
	handle.direct = writable
	require.True(t, handle.StartDirectWrite(block, 0, recordResult))
	waitForWrite(system, &results)
	require.Equal(t, []error{nil}, results)
}

func TestFailedDirectWriteReportsItsError(t *testing.T) {
	system, handle, block := createDirectFile(t)
	require.NoError(t, unix.Mprotect(block, unix.PROT_NONE))
	var results []error
	require.True(t, handle.StartDirectWrite(block, 0, func(err error) { results = append(results, err) }))
	waitForWrite(system, &results)
	require.ErrorIs(t, results[0], unix.EFAULT)
}

func TestConcurrentReadLeavesNoStaleCachedBlock(t *testing.T) {
	const blockCount = 200
	system, handle, block := createDirectFile(t)
	contents := make([]byte, blockCount*len(block))
	_, err := handle.WriteAt(contents, 0)
	require.NoError(t, errors.Join(err, handle.Sync()))
	var isDone atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer isDone.Store(true)
	reader.Go(func() {
		for !isDone.Load() {
			_, _ = handle.ReadAt(contents, 0)
		}
	})
	var results []error
	for offset := int64(0); offset < int64(len(contents)); offset += env.DirectBlockBytes {
		require.True(t, handle.StartDirectWrite(block, offset, func(err error) { results = append(results, err) }))
		waitForWrite(system, &results)
		actual := make([]byte, len(block))
		_, err = handle.ReadAt(actual, offset)
		require.NoError(t, errors.Join(append(results, err)...))
		require.True(t, bytes.Equal(block, actual), "offset %d", offset)
	}
}

func TestTmpfsHasDirectWritesOnlyOnRequest(t *testing.T) {
	var mount unix.Statfs_t
	descriptor, err := unix.Open("/dev/shm", unix.O_TMPFILE|unix.O_WRONLY|unix.O_DIRECT, 0o600)
	if err != nil {
		t.Skipf("/dev/shm refuses O_DIRECT: %v", err)
	}
	require.NoError(t, errors.Join(unix.Fstatfs(descriptor, &mount), unix.Close(descriptor)))
	if mount.Type != unix.TMPFS_MAGIC {
		t.Skip("/dev/shm is no tmpfs")
	}
	t.Setenv("TMPDIR", "/dev/shm")
	UsesDirectWritesOnTmpfs = true
	defer func() { UsesDirectWritesOnTmpfs = false }()
	created, err := New().Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer created.Close()
	handle := &directFile{file: created.(file)}
	require.True(t, handle.supportsDirectAccess())
	t.Run("write", TestDirectWriteReplacesCachedContents)
	UsesDirectWritesOnTmpfs = false
	require.False(t, handle.supportsDirectAccess())
}

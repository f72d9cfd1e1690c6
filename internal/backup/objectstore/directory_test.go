package objectstore

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openDirectory(ctx context.Context, t *testing.T) (store Store, directory string) {
	directory = filepath.Join(t.TempDir(), "mount", "repository")
	store, err := Open(ctx, "file://"+directory)
	require.NoError(t, err)
	require.NoError(t, store.CreateFile("tidemark-repository", nil))
	require.NoError(t, store.ReplaceFile("bases/stream/1", []byte("rows")))
	return store, directory
}

func TestAbsentMountFailsEveryCallAndGetsNoFile(t *testing.T) {
	for name, hasMountPoint := range map[string]bool{"the mount point": true, "below the mount point": false} {
		t.Run(name, func(t *testing.T) {
			store, directory := openDirectory(t.Context(), t)
			require.NoError(t, os.Rename(directory, directory+".unmounted"))
			if hasMountPoint {
				require.NoError(t, os.Mkdir(directory, 0o700))
			}
			_, readError := store.ReadFile("bases/stream/1", 0, Unlimited)
			_, listError := store.ListDirectory("bases", "", Unlimited)
			for index, err := range []error{
				readError, listError, store.RemoveFile("bases/stream/1"), store.RemoveDirectory("bases/stream"),
				store.ReplaceFile("bases/stream/2", nil), store.CreateFile("segments/1", nil),
			} {
				require.Error(t, err, "call %d", index)
				require.NotErrorIs(t, err, fs.ErrNotExist, "call %d", index)
			}
			entries, _ := os.ReadDir(directory)
			require.Empty(t, entries)

			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.Rename(directory+".unmounted", directory))
			data, err := store.ReadFile("bases/stream/1", 0, Unlimited)
			require.NoError(t, err)
			require.Equal(t, "rows", string(data))
		})
	}
}

// The opening of a named pipe blocks as a call on a hung mount does.
func TestCancellationEndsABlockedCall(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	store, directory := openDirectory(ctx, t)
	pipePath, results := filepath.Join(directory, "head"), make(chan error, 1)
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	go func() {
		_, err := store.ReadFile("head", 0, Unlimited)
		results <- err
	}()
	time.AfterFunc(100*time.Millisecond, cancel)
	select {
	case err := <-results:
		require.ErrorIs(t, err, context.Canceled)
	case <-time.After(time.Minute):
		t.Error("the call has outlasted its context")
	}
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0) // It ends the abandoned call.
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
}

package server

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wilvane/tidemark/internal/raftlog"
	"github.com/wilvane/tidemark/internal/virtualtime"
)

func makeWitnessPath(t *testing.T, parentDirectory string) string {
	directory, err := os.MkdirTemp(parentDirectory, "tidemark-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return filepath.Join(directory, "witness")
}

func requireStoredPosition(t *testing.T, path string, expectedLineage, expectedSequence uint64) {
	t.Helper()
	reopened, err := raftlog.OpenFileWitness(path)
	require.NoError(t, err)
	lineage, sequence := reopened.Load()
	require.Equal(t, []uint64{expectedLineage, expectedSequence}, []uint64{lineage, sequence})
	require.NoError(t, reopened.Close())
}

func TestWitnessOnADiskIsIgnored(t *testing.T) {
	for _, directory := range []string{os.TempDir(), "/var/tmp", "."} {
		var fileSystem unix.Statfs_t
		if unix.Statfs(directory, &fileSystem) != nil || fileSystem.Type == unix.TMPFS_MAGIC {
			continue
		}
		path := makeWitnessPath(t, directory)
		require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{1}, 16), 0o600))
		var output bytes.Buffer
		witness, err := openWitness(t.Context(), path, slog.New(slog.NewTextHandler(&output, nil)))
		require.NoError(t, err)
		require.Nil(t, witness)
		require.Contains(t, output.String(), "not a tmpfs")
		return
	}
	t.Skip("every candidate directory is on a tmpfs")
}

func TestRemovedOrReplacedWitnessIsCreatedAgain(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		path := makeWitnessPath(t, raftlog.WitnessDirectory)
		virtualtime.RunTest(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var output bytes.Buffer
			witness, err := openWitness(ctx, path, slog.New(slog.NewTextHandler(&output, nil)))
			require.NoError(t, err)
			witness.Store(5, 6)
			time.Sleep(witnessCheckInterval)
			synctest.Wait()
			require.Empty(t, output.String())
			requireStoredPosition(t, path, 5, 6)

			require.NoError(t, os.Remove(path))
			if isReplaced {
				require.NoError(t, os.WriteFile(path, make([]byte, 16), 0o600))
			}
			witness.Store(5, 7)
			time.Sleep(witnessCheckInterval)
			synctest.Wait()
			require.Contains(t, output.String(), "has been created again")
			requireStoredPosition(t, path, 5, 7)
			witness.Store(5, 8)
			requireStoredPosition(t, path, 5, 8)
		})
	}
}

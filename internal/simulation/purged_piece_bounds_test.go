package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/backup/objectstore"
	"github.com/wilvane/tidemark/internal/backup/repository"
)

// countPurgedPieceBounds purges all rows, and writes the first base before or after their erasure.
// It returns the number of that base's pieces that start at a purged key.
func countPurgedPieceBounds(t *testing.T, isBaseAfterErasure bool) (count int) {
	source, keys := startPacedSource(t, 1, 10, time.Microsecond, time.Minute, 20*time.Second)
	receipt := source.purgeKeys(0, 1)
	if isBaseAfterErasure {
		require.True(t, source.waitUntil(func() bool { return source.isErased(receipt) }, 3*source.erasureDeadline))
	}
	source.createBackup()
	opened, err := repository.Open(&objectstore.Memory{Files: source.store.Files}, nil)
	require.NoError(t, err)
	runs := source.listBaseRuns()
	require.NotEmpty(t, runs)
	for _, run := range runs {
		require.Zero(t, run.RowCount)
		for sequence := run.FirstSequence; sequence <= run.LastSequence; sequence++ {
			stream := repository.Stream(run.Stream)
			file, err := opened.OpenDataFile(repository.FileName{Stream: stream, Sequence: sequence, Timestamp: stream.GetTimestamp()}, false)
			require.NoError(t, err)
			for _, piece := range file.Pieces {
				if slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, piece.Span.GetStart()) }) {
					count++
				}
			}
		}
	}
	return count
}

func TestBaseAfterAPurgeHasNoPurgedKey(t *testing.T) {
	t.Parallel()
	require.Zero(t, countPurgedPieceBounds(t, true), "a base after the erasure")
	require.Zero(t, countPurgedPieceBounds(t, false))
}

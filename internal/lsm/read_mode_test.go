package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func (shard *fixture) scanInMode(span keyspan.Span, mode ReadMode) ([]row, error) {
	view, err := shard.peekView().WithReadMode(mode)
	if err != nil {
		return nil, err
	}
	return scanRows(&view, span, 30, false, 0)
}

func TestCachedReadsTouchNoFileThatTheKernelLacks(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(5000)
	shard.fs.HasNoResidentPages = true
	shard.putKeys(10, keys...)
	shard.publishCheckpoint(0)
	for _, expectedError := range []error{ErrWouldBlock, nil} {
		shard.fs.SetInjector(func(operation memfs.Operation, name string) error {
			t.Errorf("unexpected %v of %s", operation, name)
			return nil
		})
		_, err := shard.scanInMode(keyspan.Span{}, ReadCached)
		require.ErrorIs(t, err, expectedError)
		view, err := shard.peekView().WithReadMode(ReadCached)
		require.NoError(t, err)
		_, _, isFound, err := view.Get([]byte(keys[77]), 30)
		require.ErrorIs(t, err, expectedError)
		require.Equal(t, err == nil, isFound)

		shard.fs.SetInjector(nil)
		rows, err := shard.scanInMode(keyspan.Span{}, ReadBlocking)
		require.NoError(t, err)
		require.Len(t, rows, len(keys))
	}
}

func TestNonBlockingScanIsCompleteOrFails(t *testing.T) {
	shard, keys := newFixtureWithOptions(t, Options{BlockCacheBytes: 1}), makeNumberedKeys(20_000)
	shard.putKeys(10, keys...)
	shard.publishCheckpoint(0)
	resultCounts := map[error]int{}
	for index := 0; index+300 < len(keys); index += 200 {
		rows, err := shard.scanInMode(makeSpan(keys[index], keys[index+300]), ReadNonBlocking)
		if resultCounts[err]++; err == nil {
			require.Len(t, rows, 300)
		}
	}
	require.Len(t, resultCounts, 2)
	require.Positive(t, min(resultCounts[nil], resultCounts[ErrWouldBlock]))
}

func TestCachedScanRefusesToIndexOrSkipManyVersions(t *testing.T) {
	shard, keys := newFixture(t), makeNumberedKeys(10*maxIndexingLag+20_000)
	for _, key := range keys {
		shard.deleteWithoutProbe([]byte(key), 10)
	}
	_, err := shard.scanInMode(makeSpan("x", "y"), ReadCached)
	require.ErrorIs(t, err, ErrWouldBlock)
	shard.IndexBuffers()
	_, err = shard.scanInMode(makeSpan("x", "y"), ReadCached)
	require.NoError(t, err)
	_, err = shard.scanInMode(keyspan.Span{}, ReadCached)
	require.ErrorIs(t, err, ErrWouldBlock)
}

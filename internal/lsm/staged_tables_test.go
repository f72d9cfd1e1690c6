package lsm

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

const stagedTimestamp = 5

// stageKeys builds the table id on another engine, and stages its copy.
func (shard *fixture) stageKeys(id uint64, keys ...string) error {
	sender := newFixture(shard.t).engine.NewStagingWriter(StagingLabel{ID: id}, keyspan.Span{}, 0)
	receiver := shard.engine.NewStagingWriter(StagingLabel{ID: id, ShardID: 1, Generation: 2, RestoreID: 3}, keyspan.Span{}, 0)
	defer receiver.Close()
	for _, key := range keys {
		isAdded, err := sender.AddRow([]byte(key), []byte(makeValue(key, stagedTimestamp)), stagedTimestamp)
		require.True(shard.t, isAdded && err == nil, "error %v", err)
	}
	require.NoError(shard.t, sender.FinishRows())
	for {
		piece, isLast, err := sender.AppendPiece(nil, 100)
		require.NoError(shard.t, err)
		if isStaged, err := receiver.AddPiece(piece); err != nil || isLast {
			require.Equal(shard.t, err == nil, isStaged)
			return err
		}
	}
}

func (shard *fixture) adoptTable(id uint64) error {
	return shard.AdoptStagedTable(id, keyspan.Span{}, []byte{byte(id)}, 10, 10)
}

func TestAdoptionOfAStagedTableIsAtomic(t *testing.T) {
	for mutationCount, hasFailed := 0, true; hasFailed; mutationCount++ {
		shard := newFixture(t)
		shard.publishCheckpoint(10)
		shard.fs.FailAfter(mutationCount)
		stagingError := shard.stageKeys(1, "a", "b")
		if stagingError == nil && shard.adoptTable(1) == nil {
			_ = errors.Join(shard.engine.RemoveStagedTable(1), shard.engine.Reclaim(0))
		}
		hasFailed = shard.fs.HasFailed()
		shard.restartEngine()
		if isAdopted := len(shard.peekView().record.Metadata) > 0; !isAdopted {
			shard.requireValues(10)
			if stagingError != nil {
				require.NoError(t, errors.Join(shard.engine.RemoveStagedTable(1), shard.stageKeys(1, "a", "b")))
			}
			require.Equal(t, StagingLabel{ID: 1, ShardID: 1, Generation: 2, RestoreID: 3}, shard.engine.ListStagedTables()[0].StagingLabel)
			require.NoError(t, shard.adoptTable(1))
		}
		require.NoError(t, errors.Join(shard.engine.RemoveStagedTable(1), shard.engine.Reclaim(0)))
		require.Len(t, shard.fs.ListFiles(), 2, "the manifest and the table")
		shard.requireStableValues(10, makeValue("a", stagedTimestamp), makeValue("b", stagedTimestamp))
	}
}

func TestAdoptionWaitsForSpace(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(8, "c")
	require.NoError(t, shard.stageKeys(1, "a"))
	shard.fs.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	require.ErrorIs(t, shard.adoptTable(1), syscall.ENOSPC)
	shard.requireValues(10, makeValue("c", 8))
	shard.fs.SetInjector(nil)
	require.NoError(t, shard.adoptTable(1))
	shard.requireStableValues(10, makeValue("a", stagedTimestamp), makeValue("c", 8))
}

func TestAdoptedTablesFormOneRunWithoutGarbage(t *testing.T) {
	shard := newFixture(t)
	for id, key := range []string{"m", "a", "z"} {
		require.NoError(t, errors.Join(shard.stageKeys(uint64(id), key), shard.adoptTable(uint64(id))))
	}
	require.Equal(t, 1, shard.GetStats().RunCount)
	require.Nil(t, shard.PlanCompaction(PlanOptions{EraseThrough: 10}))
	require.ErrorIs(t, shard.adoptTable(7), ErrCorruption)
}

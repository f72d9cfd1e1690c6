package lsm

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
)

// newFixtureWithSpare returns a tree whose only spare holds the value a@10, which is purged at 21.
func newFixtureWithSpare(t *testing.T) *fixture {
	shard := newFixture(t)
	shard.engine.LimitSpares(1<<20, 0)
	shard.putKeys(10, "a", "b")
	shard.publishCheckpoint(15)
	shard.deleteRange("a", "b", 20)
	shard.publishCheckpoint(30)
	shard.compactTables()
	require.NoError(t, shard.engine.Reclaim(30))
	require.True(t, shard.isOnDisk("a@10"))
	require.Less(t, shard.engine.GetErasedThrough(), hlc.Timestamp(21))
	return shard
}

func (shard *fixture) requireErasedSpare() {
	require.NoError(shard.t, shard.engine.Reclaim(30))
	require.False(shard.t, shard.isOnDisk("a@10"))
	require.GreaterOrEqual(shard.t, shard.engine.GetErasedThrough(), hlc.Timestamp(21))
}

func TestSpareIsRemovedAtEachLimit(t *testing.T) {
	for name, applyLimit := range map[string]func(*Engine){
		"erasure": func(engine *Engine) { engine.LimitSpares(1<<20, 30) },
		"space":   func(engine *Engine) { engine.LimitSpares(0, 0) },
		"age": func(engine *Engine) {
			for range maxSpareAge {
				engine.LimitSpares(1<<20, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newFixtureWithSpare(t)
			applyLimit(shard.engine)
			shard.requireErasedSpare()
		})
	}
}

func TestRemovedFileIsNoSpareAfterAFailedDirectorySync(t *testing.T) {
	shard := newFixture(t)
	shard.putKeys(10, "a", "b")
	shard.publishCheckpoint(15)
	hasRemoved := false
	shard.fs.SetInjector(func(operation memfs.Operation, path string) error {
		hasRemoved = hasRemoved || operation == memfs.OperationRemove && strings.HasSuffix(path, ".table")
		if hasRemoved && operation == memfs.OperationSyncDirectory {
			return syscall.ENOSPC
		}
		return nil
	})
	shard.compactTables()
	require.True(t, hasRemoved)

	shard.fs.SetInjector(nil)
	shard.engine.LimitSpares(1<<20, 0)
	require.NoError(t, shard.engine.Reclaim(15))
	shard.compactTables()
	shard.requireValues(15, "a@10", "b@10")
}

func TestShorterTableLeavesNothingOfItsSpare(t *testing.T) {
	shard := newFixtureWithSpare(t)
	shard.compactTables()
	require.EqualValues(t, 1, shard.engine.GetStats().ReusedFileCount)
	shard.requireErasedSpare()
	shard.restartEngine()
	shard.requireValues(30, "b@10")
}

func TestSpareWhoseFileWasDeletedIsReplacedByANewFile(t *testing.T) {
	shard := newFixtureWithSpare(t)
	require.NoError(t, shard.fs.Remove(testDirectory+"/"+shard.engine.files.spares.files[0].file.number.GetFileName()))
	shard.compactTables()
	shard.requireErasedSpare()
	shard.restartEngine()
	shard.requireValues(30, "b@10")
}

package lsm

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// newInterleavedFixture has two tables whose spans overlap, and that share no key.
func newInterleavedFixture(t *testing.T) *fixture {
	shard := newFixture(t)
	shard.putKeys(10, "a", "m", "z")
	shard.publishCheckpoint(0)
	shard.putKeys(20, "b", "y")
	shard.publishCheckpoint(0)
	return shard
}

func (shard *fixture) isInTables(value string) bool {
	for _, live := range shard.peekView().tables {
		var cursor table.Cursor
		cursor.Open(live.file.Table, keyspan.Span{}, table.ModeBulk)
		for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
			if string(entry.Value) == value {
				return true
			}
		}
		require.NoError(shard.t, cursor.GetError())
	}
	return false
}

// eraseThrough returns the positions of the tables that the erasure has left in place.
func (shard *fixture) eraseThrough(threshold hlc.Timestamp) (keptPositions []int) {
	shard.publishCheckpoint(threshold)
	previous := shard.peekView().tables
	require.NoError(shard.t, shard.PlanCompaction(PlanOptions{EraseThrough: threshold}).Run())
	require.Equal(shard.t, threshold, shard.GetErasedThrough())
	for position, live := range previous {
		if containsFile(shard.peekView().tables, live.file) {
			keptPositions = append(keptPositions, position)
		}
	}
	return keptPositions
}

func TestErasureRewritesOnlyTablesWithGarbage(t *testing.T) {
	for name, test := range map[string]struct {
		write                       func(shard *fixture)
		keptPositions               []int
		erasedValue, expectedValues string
	}{
		"insert":       {func(shard *fixture) { shard.putKeys(30, "n") }, []int{0, 1, 2}, "", "a@10 b@20 m@10 n@30 y@20 z@10"},
		"empty range":  {func(shard *fixture) { shard.deleteRange("c", "m", 30) }, []int{0, 1}, "", "a@10 b@20 m@10 y@20 z@10"},
		"range delete": {func(shard *fixture) { shard.deleteRange("b", "n", 15) }, []int{1}, "m@10", "a@10 b@20 y@20 z@10"},
		"overwrite":    {func(shard *fixture) { shard.putKeys(30, "y") }, []int{0}, "y@20", "a@10 b@20 m@10 y@30 z@10"},
		"late version": {func(shard *fixture) { shard.putKeys(15, "y") }, []int{0}, "y@15", "a@10 b@20 m@10 y@20 z@10"},
		"overwrite at the same timestamp": {
			func(shard *fixture) { shard.Put([]byte("y"), []byte("y@tie"), 20, tombstone.RequestID{Sequence: 1}) },
			[]int{0}, "y@20", "a@10 b@20 m@10 y@tie z@10",
		},
		"overwrite above the threshold": {
			func(shard *fixture) { shard.putKeys(30, "n"); shard.putKeys(41, "m") }, []int{0, 1, 2}, "", "a@10 b@20 m@10 n@30 y@20 z@10",
		},
		"point delete": {
			func(shard *fixture) { shard.Delete([]byte("m"), 40, tombstone.RequestID{}) }, []int{1}, "m@10", "a@10 b@20 y@20 z@10",
		},
	} {
		t.Run(name, func(t *testing.T) {
			shard := newInterleavedFixture(t)
			test.write(shard)
			require.Equal(t, test.keptPositions, shard.eraseThrough(40))
			require.False(t, test.erasedValue != "" && shard.isInTables(test.erasedValue))
			require.Empty(t, shard.peekView().record.TombstoneBatches)
			shard.restartEngine()
			require.Nil(t, shard.PlanCompaction(PlanOptions{EraseThrough: 40}))
			shard.requireStableValues(40, strings.Fields(test.expectedValues)...)
		})
	}
}

func TestLaterErasureFindsAnOverwriteInTablesThatWereKept(t *testing.T) {
	shard := newInterleavedFixture(t)
	shard.putKeys(30, "n")
	shard.putKeys(41, "m")
	require.Len(t, shard.eraseThrough(40), 3)
	require.True(t, shard.isInTables("m@10"))
	require.Equal(t, []int{1}, shard.eraseThrough(41))
	require.False(t, shard.isInTables("m@10"))
}

// No sample is deleted, so only reading the table finds the row. A failed read must not pass for its absence.
func TestErasureFindsOneRowOfALargeTableOrFails(t *testing.T) {
	keys := makeNumberedKeys(40_000)
	for name, deleteKey := range map[string]func(shard *fixture, key string){
		"range": func(shard *fixture, key string) { shard.deleteRange(key, key+"\x00", 20) },
		"point": func(shard *fixture, key string) { shard.Delete([]byte(key), 20, tombstone.RequestID{}) },
	} {
		t.Run(name, func(t *testing.T) {
			shard := newFixture(t)
			shard.putKeys(10, keys...)
			shard.publishCheckpoint(10)
			for _, key := range []string{keys[5] + "absent", keys[900] + "absent", keys[39_998]} {
				deleteKey(shard, key)
			}
			shard.publishCheckpoint(30)
			require.Zero(t, shard.GetStats().GarbageBytes)
			for failedRead := 1; shard.GetErasedThrough() < 30; failedRead++ {
				readCount := 0
				shard.fs.SetInjector(func(operation memfs.Operation, _ string) error {
					if operation == memfs.OperationRead && shard.engine.files.removalMutex.TryLock() { // Reclaim repeats a trim.
						shard.engine.files.removalMutex.Unlock()
						if readCount++; readCount == failedRead {
							return memfs.ErrInjected
						}
					}
					return nil
				})
				err := shard.PlanCompaction(PlanOptions{EraseThrough: 30}).Run()
				require.Equal(t, readCount >= failedRead, err != nil, "error %v", err)
			}
			require.Len(t, shard.peekView().tables, 1)
			require.EqualValues(t, len(keys)-1, shard.peekView().tables[0].file.EntryCount)
		})
	}
}

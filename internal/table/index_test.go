package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

func TestSeparatorLiesBetweenItsKeys(t *testing.T) {
	keys := [][]byte{nil}
	for index := 0; len(keys[index]) < 4; index++ {
		for _, value := range []byte{0, 1, 0xfe, 0xff} {
			keys = append(keys, append(bytes.Clone(keys[index]), value))
		}
	}
	for _, lastKey := range keys {
		require.Equal(t, lastKey, shortenSeparator(bytes.Clone(lastKey), lastKey))
		for _, nextKey := range keys {
			if bytes.Compare(lastKey, nextKey) >= 0 {
				continue
			}
			actual := shortenSeparator(bytes.Clone(lastKey), nextKey)
			if bytes.Compare(lastKey, actual) > 0 || bytes.Compare(actual, nextKey) >= 0 {
				t.Fatalf("separator %x is outside [%x, %x)", actual, lastKey, nextKey)
			}
		}
	}
	require.Equal(t, "ac", string(shortenSeparator([]byte("abzzzz"), []byte("acaaaa"))))
}

func TestLoadedFiltersExcludeMostAbsentKeysAndNoPresentOne(t *testing.T) {
	for _, keyCount := range []int{5000, 2 * filterKeyCount, 2*filterKeyCount + 1} {
		store, _ := newTestStore(1 << 20)
		table := writeTable(t, store, 1, makeSequentialEntries(keyCount, 0))
		reader, matchCount := FilterReader{Table: table}, 0
		for index := range 2 * keyCount {
			key := fmt.Appendf(nil, "key%08d", index)
			require.NoError(t, table.LoadFilter(key, ReadBlocking))
			mayContain, err := reader.MayContainKey(key)
			if err != nil || mayContain != table.MayContainKey(key) || index%2 == 0 && !mayContain {
				t.Fatalf("key %s: the reader returned %t and error %v, the cache %t", key, mayContain, err, table.MayContainKey(key))
			}
			if mayContain {
				matchCount++
			}
		}
		require.Less(t, matchCount, keyCount*103/100)
		table.ReleaseResources()
		require.Zero(t, store.GetStats().CacheBytes)
	}
}

func TestScansDoNotEvictTheIndex(t *testing.T) {
	const cacheBytes = 384 << 10
	store, fileSystem := newTestStore(cacheBytes)
	entries := makeSequentialEntries(10_000, 5000)
	table := writeTable(t, store, 1, entries)
	require.Greater(t, len(table.index.chunks), 1)
	_, err := readRecords(openCursor(table, keyspan.Span{}, ModeForward))
	require.NoError(t, err)
	readCount := 0
	fileSystem.SetInjector(func(memfs.Operation, string) error {
		readCount++
		return nil
	})
	for index := range 40 {
		entry := &entries[100*index]
		require.Equal(t, entry, openCursor(table, keyspan.FromKey(entry.Key), ModeGet).Next())
	}
	require.Equal(t, 40, readCount)
	require.LessOrEqual(t, store.GetStats().CacheBytes, int64(cacheBytes))
}

func FuzzUnpackIndex(f *testing.F) {
	var level indexLevel
	level.addReference(childReference{[]byte("key1"), 7, blockHandle{0, 100}, 0, nil, 0})
	level.addReference(childReference{[]byte("key2"), 5, blockHandle{120, 100}, 9000, nil, 0})
	encoded := level[0].appendTo(nil)
	f.Add(encoded[:len(encoded)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		if records, err := unpackIndex(nil, payload, packedFieldCount); err == nil && len(records) > 0 {
			require.NoError(t, (&block{data: records}).findOffsets(nil, true))
		}
	})
}

package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/tombstone"
)

const testPath = "/00000001.table"

func newTestStore(cacheBytes int64) (*Store, *memfs.FS) {
	fileSystem := memfs.New(rand.New(rand.NewPCG(1, 1)))
	return NewStore(Options{FS: fileSystem, Directory: "/", BlockCacheBytes: cacheBytes, MaxOpenFiles: 2}), fileSystem
}

func writeTable(t testing.TB, store *Store, number Number, entries []Entry) *Table {
	writer, err := store.CreateTable(number, MakeID(0, number), []Compression{CompressionSmall, CompressionFast}[number%2])
	require.NoError(t, err)
	for index := range entries {
		if err := writer.Add(&entries[index]); err != nil {
			t.Fatal(err)
		}
	}
	table, err := writer.Finish()
	require.NoError(t, err)
	return table
}

// readRecords returns the cursor's remaining entries as concatenated records.
func readRecords(cursor *Cursor) (records []byte, err error) {
	defer cursor.Close()
	for entry := cursor.Next(); entry != nil; entry = cursor.Next() {
		records = entry.AppendRecord(records)
	}
	return records, cursor.GetError()
}

func openCursor(table *Table, span keyspan.Span, mode Mode) *Cursor {
	cursor := &Cursor{}
	cursor.Open(table, span, mode)
	return cursor
}

func makeSequentialEntries(count, valueBytes int) (entries []Entry) {
	for index := range count {
		entries = append(entries, Entry{Key: fmt.Appendf(nil, "key%08d", 2*index), Value: make([]byte, valueBytes), Timestamp: hlc.Timestamp(index + 1)})
	}
	return entries
}

func TestCursorsMatchSortedEntries(t *testing.T) {
	for _, shape := range []struct{ entryCount, prefixBytes, suffixBytes, valueBytes, minHeight int }{
		{1, 0, 0, 0, 1}, {50, 0, 3, 10, 1}, {20_000, 0, 2, 10, 1}, {20_000, 20, 20, 300, 2},
		{6000, 400, 30, 20, 3}, {300, 8000, 192, 10, 2}, {12, 0, 4, 2 << 20, 1},
	} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(1, 2))
			drawKey := func() []byte {
				key := make([]byte, shape.prefixBytes)
				for range random.IntN(shape.suffixBytes + 1) {
					key = append(key, "\x00a\xff"[random.IntN(3)])
				}
				return key
			}
			entries := make([]Entry, shape.entryCount)
			for index := range entries {
				entries[index] = Entry{Key: drawKey(), Timestamp: hlc.Timestamp(1 + index/2), ID: tombstone.RequestID{Sequence: uint64(index % 2)}}
				if entries[index].IsDelete = random.IntN(10) == 0; !entries[index].IsDelete {
					entries[index].Value = bytes.Repeat([]byte{byte(index)}, random.IntN(shape.valueBytes+1))
				}
			}
			slices.SortFunc(entries, func(left, right Entry) int { return left.Compare(&right) })
			const cacheBytes = 200 << 10
			store, _ := newTestStore(cacheBytes)
			table := writeTable(t, store, 1, entries)
			require.GreaterOrEqual(t, table.height, shape.minHeight)
			require.True(t, table.Span.Equal(keyspan.Span{Start: entries[0].Key, End: keyspan.GetSuccessor(entries[len(entries)-1].Key)}))
			for round := range 80 {
				mode, span := Mode(round%4), keyspan.Span{Start: drawKey(), End: drawKey()}
				if mode == ModeGet {
					span = keyspan.FromKey(entries[random.IntN(len(entries))].Key)
				} else if round < 4 {
					span = keyspan.Span{}
				}
				var expected []byte
				for index := range entries {
					if mode == ModeReverse {
						index = len(entries) - 1 - index
					}
					if span.ContainsKey(entries[index].Key) {
						expected = entries[index].AppendRecord(expected)
					}
				}
				actual, err := readRecords(openCursor(table, span, mode))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual), "mode %d, span %v", mode, span)
				require.LessOrEqual(t, store.GetStats().CacheBytes, cacheBytes+table.pinnedBytes.Load())
			}
		})
	}
}

func TestSkipHiddenReadsFewBlocks(t *testing.T) {
	entries := makeSequentialEntries(100_000, 100)
	entries[50_000].Timestamp = 1 << 40
	interval := keyspan.Span{Start: entries[1].Key, End: entries[len(entries)-1].Key}
	for _, mode := range []Mode{ModeForward, ModeReverse} {
		store, _ := newTestStore(1 << 20)
		cursor := openCursor(writeTable(t, store, 1, entries), keyspan.Span{}, mode)
		cursor.Next()
		cursor.Next()
		cursor.SkipHidden(tombstone.HiddenSet{Interval: interval, Cutoff: 1 << 30, CommitBound: 1<<30 + 1})
		last := map[Mode]*Entry{ModeForward: &entries[len(entries)-1], ModeReverse: &entries[0]}[mode]
		actual, err := readRecords(cursor)
		require.NoError(t, err)
		require.Equal(t, last.AppendRecord(entries[50_000].AppendRecord(nil)), actual)
		require.LessOrEqual(t, store.GetStats().CacheMissCount, int64(8))
	}
}

func TestReleaseResourcesEmptiesTheCache(t *testing.T) {
	store, _ := newTestStore(1 << 30)
	table := writeTable(t, store, 1, makeSequentialEntries(20_000, 200))
	_, err := readRecords(openCursor(table, keyspan.Span{}, ModeBulk))
	require.NoError(t, err)
	require.Equal(t, table.pinnedBytes.Load(), store.GetStats().CacheBytes)
	_, err = readRecords(openCursor(table, keyspan.Span{}, ModeForward))
	require.NoError(t, err)
	require.Greater(t, store.GetStats().CacheBytes, int64(table.RawBytes))
	table.ReleaseResources()
	require.Zero(t, store.GetStats().CacheBytes)
}

func TestOpenFilesAreBounded(t *testing.T) {
	store, _ := newTestStore(0)
	var tables []*Table
	for number := range Number(6) {
		tables = append(tables, writeTable(t, store, number, makeSequentialEntries(int(number)+1, 1)))
	}
	for _, table := range slices.Concat(tables, tables) {
		records, err := readRecords(openCursor(table, keyspan.Span{}, ModeForward))
		require.NoError(t, err)
		require.Len(t, records, int(table.RawBytes+recordHeaderBytes*table.EntryCount))
		require.Len(t, store.files.files, 2)
	}
}

func readWholeTable(store *Store, number Number) error {
	table, err := store.OpenTable(number)
	if err == nil {
		_, err = readRecords(openCursor(table, keyspan.Span{}, ModeForward))
	}
	if err == nil {
		err = table.VerifyMetadata()
	}
	return err
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	store, fileSystem := newTestStore(0)
	table := writeTable(t, store, 1, makeSequentialEntries(200, 100))
	for offset := range table.FileBytes {
		damaged := fileSystem.Clone()
		require.True(t, damaged.Corrupt(testPath, offset))
		require.ErrorIs(t, readWholeTable(NewStore(Options{FS: damaged, Directory: "/"}), 1), ErrCorruption, "offset %d", offset)
	}
	require.NoError(t, fileSystem.Rename(testPath, "/00000002.table"))
	store.Close()
	require.ErrorIs(t, readWholeTable(store, 1), ErrCorruption)
	require.ErrorContains(t, readWholeTable(store, 2), "the footer has number 1")
}

// FuzzTable gives the blocks valid checksums, so that the input reaches the decoders behind them.
func FuzzTable(f *testing.F) {
	data := (&Entry{Key: []byte("key"), Value: []byte("value"), Timestamp: 1}).AppendRecord(nil)
	handle := blockHandle{0, int64(len(appendStoredBlock(nil, data, 0, CompressionFast)))}
	f.Add(data, (&Entry{Key: []byte("key"), Value: append(handle.appendTo(nil), buildFilter([]uint64{hashKey([]byte("key"))})...), Timestamp: 1}).AppendRecord(nil), uint8(1))
	f.Add(binary.AppendUvarint(nil, 1<<40), data, uint8(2))
	f.Fuzz(func(t *testing.T, data, index []byte, height uint8) {
		contents := appendStoredBlock(nil, data, 0, CompressionFast)
		end := footer{samples: blockHandle{0, int64(len(contents))}, height: int(height % 4)}
		contents = appendStoredBlock(contents, index, uint32(end.samples.length), CompressionFast)
		end.root = blockHandle{end.samples.length, int64(len(contents)) - end.samples.length}
		store, fileSystem := newTestStore(1 << 20)
		file, err := fileSystem.Create(testPath)
		require.NoError(t, err)
		_, err = file.WriteAt(end.appendTo(contents, 1, 0, &Properties{}), 0)
		require.NoError(t, err)
		table, err := store.OpenTable(1)
		for mode := ModeForward; mode <= ModeBulk && err == nil; mode++ {
			_, err = readRecords(openCursor(table, keyspan.Span{Start: []byte("key"), End: []byte("kez")}, mode))
		}
		if err != nil {
			require.ErrorIs(t, err, ErrCorruption)
		}
	})
}

func TestCursorHoldsALargeBlockOnceAndDropsItWhenClosed(t *testing.T) {
	random, entries := rand.NewChaCha8([32]byte{}), makeSequentialEntries(8, 2*maxReusedBytes)
	var expected []byte
	for index := range entries { // Large raw blocks alternate with compressed and small ones.
		if entry := &entries[index]; index%4 == 1 {
			entry.Value = entry.Value[:10]
		} else if index%4 != 2 {
			_, _ = random.Read(entry.Value)
		}
		expected = entries[index].AppendRecord(expected)
	}
	store, _ := newTestStore(1 << 30)
	table, cursor := writeTable(t, store, 1, entries), &Cursor{}
	// The later passes reuse the cursor, and the last one reads what the second has cached.
	for _, mode := range []Mode{ModeBulk, ModeForward, ModeBulk, ModeForward} {
		cursor.Open(table, keyspan.Span{}, mode)
		first := cursor.Next().AppendRecord(nil)
		if mode == ModeBulk {
			require.True(t, &cursor.dataReader.window[0] == &cursor.bulkBlock.data[0], "the block is a copy of the window")
		}
		rest, err := readRecords(cursor)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, append(first, rest...)), "mode %d", mode)
		require.LessOrEqual(t, max(cap(cursor.indexReader.window), cap(cursor.dataReader.window)), maxReusedBytes)
		require.Nil(t, cursor.bulkBlock)
	}
}

func TestBlockOfThePreviousTableInAFileIsDetected(t *testing.T) {
	for name, ids := range map[string][2]ID{"by its checksum": {MakeID(7, 1), MakeID(7, 2)}, "by the index, without IDs": {}} {
		t.Run(name, func(t *testing.T) {
			store, fileSystem := newTestStore(0)
			random := rand.NewChaCha8([32]byte{})
			var contents [2][]byte
			var table *Table
			for round, id := range ids {
				writer, err := store.CreateTable(1, id, CompressionFast)
				require.NoError(t, err)
				for index, entry := range makeSequentialEntries(40, 6000) {
					entry.Key = []byte{byte(index)} // As in format version 1, the index then holds each block's last key.
					_, _ = random.Read(entry.Value)
					if id == 0 {
						entry.Timestamp += hlc.Timestamp(round)
					}
					require.NoError(t, writer.Add(&entry))
				}
				store.Close()
				table, err = writer.Finish()
				require.NoError(t, err)
				contents[round] = fileSystem.ReadFile(testPath)
			}
			require.NoError(t, readWholeTable(store, 1))
			require.Equal(t, 40, table.root.getCount())
			for index := range table.root.getCount() {
				damaged, handle := fileSystem.Clone(), table.root.getChildHandle(index)
				file, err := damaged.Open(testPath)
				require.NoError(t, err)
				previous := contents[0][handle.offset:][:handle.length]
				_, err = decodeStoredBlock(nil, previous, ids[0].getChecksumSeed(handle.offset))
				require.NoError(t, err, "both tables must have a block at offset %d", handle.offset)
				_, err = file.WriteAt(previous, handle.offset)
				require.NoError(t, err)
				require.ErrorIs(t, readWholeTable(NewStore(Options{FS: damaged, Directory: "/"}), 1), ErrCorruption, "block %d", index)
			}
		})
	}
}

package table

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/memfs"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// openAsVersion2 opens a copy of table 1 whose footer says that the index lacks the lengths of large blocks.
func openAsVersion2(t *testing.T, fileSystem *memfs.FS) (*Table, *memfs.FS) {
	fileSystem = fileSystem.Clone()
	contents := fileSystem.ReadFile(testPath)
	offset := len(contents) - footerBytes
	fieldsEnd := offset + version2FooterBytes - footerTrailerBytes
	footer := binary.LittleEndian.AppendUint32(append(contents[offset:fieldsEnd:fieldsEnd], footerMagic...), 2)
	file, err := fileSystem.Open(testPath)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(int64(offset)))
	_, err = file.WriteAt(binary.LittleEndian.AppendUint32(footer, crc32.Checksum(footer, checksumTable)), int64(offset))
	require.NoError(t, err)
	table, err := NewStore(Options{FS: fileSystem, Directory: "/", BlockCacheBytes: 1 << 20, MaxOpenFiles: 2}).OpenTable(1)
	require.NoError(t, err)
	return table, fileSystem
}

func TestSampleEstimatesBytesAndEntriesOfUnevenBlocks(t *testing.T) {
	zeros, randomBytes := make([]byte, 1<<20), make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	for _, test := range []struct {
		name                   string
		entryCount, blockCount int
		getValue               func(index int) []byte
	}{
		{"few compressible", 40_000, 256, func(index int) []byte { return map[bool][]byte{true: zeros}[index%9001 == 7] }},
		{"frequent incompressible", 80_000, 256, func(index int) []byte { return map[bool][]byte{true: randomBytes}[index%200 == 7] }},
		{"adjacent among large", 2000, 64, func(index int) []byte { return map[bool][]byte{true: zeros, false: zeros[:9000]}[index/20 == 31] }},
		{"one index level", 90, 16, func(index int) []byte { return zeros[:9000+index] }},
		{"three index levels", 30_000, 256, func(index int) []byte { return map[bool][]byte{true: zeros, false: zeros[:4100]}[index%1009 == 7] }},
	} {
		entries := makeSequentialEntries(test.entryCount, 0)
		for index := range entries {
			if entries[index].Value = test.getValue(index); entries[index].Value == nil {
				entries[index].Value = randomBytes[index%1000*64:][:64]
			}
		}
		store, fileSystem := newTestStore(1 << 20)
		current := writeTable(t, store, 1, entries)
		earlier, _ := openAsVersion2(t, fileSystem)
		for _, selected := range [][]Entry{entries, entries[:len(entries)*63/200], entries[len(entries)*63/200:]} {
			var expectedBytes int
			for _, entry := range selected {
				expectedBytes += len(entry.Key) + len(entry.Value)
			}
			span := keyspan.Span{Start: selected[0].Key, End: keyspan.GetSuccessor(selected[len(selected)-1].Key)}
			for version, table := range map[int]*Table{2: earlier, 3: current} {
				var entryCount, byteCount float64
				require.NoError(t, table.SampleEntries([]keyspan.Span{span}, test.blockCount, func(entry *Entry, weight float64) bool {
					if span.ContainsKey(entry.Key) {
						entryCount, byteCount = entryCount+weight, byteCount+weight*float64(len(entry.Key)+len(entry.Value))
					}
					return true
				}))
				description := fmt.Sprintf("%s, version %d, height %d, %s", test.name, version, table.height, span)
				assert.InEpsilon(t, len(selected), entryCount, 0.1, description)
				assert.InEpsilon(t, expectedBytes, byteCount, 0.1, description)
			}
		}
	}
}

func TestEarlierFormatIsMeasuredOnceAndAgainAfterAnError(t *testing.T) {
	const sampledBlockCount = 16
	store, fileSystem := newTestStore(1 << 20)
	writeTable(t, store, 1, makeSequentialEntries(5000, 9000))
	table, fileSystem := openAsVersion2(t, fileSystem)
	readCount, failingRead := 0, 10
	fileSystem.SetInjector(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			if readCount++; readCount == failingRead {
				return assert.AnError
			}
		}
		return nil
	})
	estimateCount := func() (entryCount float64, _ error) {
		err := table.SampleEntries([]keyspan.Span{{}}, sampledBlockCount, func(_ *Entry, weight float64) bool {
			entryCount += weight
			return true
		})
		return entryCount, err
	}
	_, err := estimateCount()
	require.ErrorIs(t, err, ErrUnreadable)
	failingRead = -1
	for range 2 {
		readCount = 0
		entryCount, err := estimateCount()
		require.NoError(t, err)
		require.InDelta(t, 5000, entryCount, 1)
	}
	require.LessOrEqual(t, readCount, sampledBlockCount)
	table.ReleaseResources()
	require.Zero(t, table.store.GetStats().CacheBytes)
}

// Package comparison measures Tidemark's storage engine against Pebble: whole engines in
// engine_test.go, and table formats in table_test.go. This file is the core of the table format
// that lost; see journal/table-format.md.
package comparison

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

// An sstable key is: key | 0 | inverted timestamp (8) | suffix length (1).
const suffixBytes = 9

var comparer = (&pebble.Comparer{
	Name: "tidemark.versions",
	Split: func(key []byte) int {
		if len(key) == 0 {
			return 0
		}
		return len(key) - int(key[len(key)-1])
	},
	AbbreviatedKey:       func([]byte) uint64 { return 0 },
	Separator:            func(destination, left, _ []byte) []byte { return append(destination, left...) },
	Successor:            func(destination, key []byte) []byte { return append(destination, key...) },
	ImmediateSuccessor:   appendPrefix,
	ComparePointSuffixes: bytes.Compare,
	CompareRangeSuffixes: bytes.Compare,
}).EnsureDefaults()

var (
	keySchema    = colblk.DefaultKeySchema(comparer, 16)
	filterPolicy = bloom.FilterPolicy(10)
)

func appendPrefix(destination, key []byte) []byte { return append(append(destination, key...), 0) }

// writeSSTable writes and syncs puts that are in the order of table.Entry.Compare.
func writeSSTable(path string, entries iter.Seq[*table.Entry]) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewRawWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		Comparer: comparer, KeySchema: &keySchema, TableFormat: sstable.TableFormatPebblev7,
		BlockSize: 16 << 10, IndexBlockSize: 128 << 10, Compression: sstable.MinLZCompression,
		FilterPolicy: filterPolicy, DisableValueBlocks: true,
	})
	var key []byte
	for entry := range entries {
		key = append(binary.BigEndian.AppendUint64(appendPrefix(key[:0], entry.Key), ^uint64(entry.Timestamp)), suffixBytes)
		if err := writer.Add(pebble.MakeInternalKey(key, 0, pebble.InternalKeyKindSet), entry.Value, false); err != nil {
			return errors.Join(err, writer.Close())
		}
	}
	return writer.Close()
}

// sstableReader is not safe for concurrent use.
type sstableReader struct {
	*sstable.Reader
	lower, upper []byte
	entry        table.Entry
}

func openSSTable(path string, cacheBytes int64) (*sstableReader, error) {
	file, err := vfs.Default.Open(path)
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, err
	}
	options := sstable.ReaderOptions{
		Comparer: comparer, KeySchemas: sstable.MakeKeySchemas(&keySchema),
		Filters:              map[string]sstable.FilterPolicy{filterPolicy.Name(): filterPolicy},
		FilterMetricsTracker: &sstable.FilterMetricsTracker{},
	}
	options.CacheOpts.CacheHandle, options.CacheOpts.FileNum = pebble.NewCache(cacheBytes).NewHandle(), 1
	reader, err := sstable.NewReader(context.Background(), readable, options)
	return &sstableReader{Reader: reader}, err
}

// visitEntries reads a bounded span as a table.Cursor does, until visit returns false.
func (reader *sstableReader) visitEntries(span keyspan.Span, mode table.Mode, visit func(*table.Entry) bool) error {
	reader.lower, reader.upper = appendPrefix(reader.lower[:0], span.Start), appendPrefix(reader.upper[:0], span.End)
	options := sstable.IterOptions{Lower: reader.lower, Upper: reader.upper, FilterBlockSizeLimit: sstable.AlwaysUseFilterBlock}
	if mode == table.ModeBulk {
		options.Env.Block.BufferPool = &sstable.BufferPool{}
		options.Env.Block.BufferPool.Init(4)
		defer options.Env.Block.BufferPool.Release()
	}
	iterator, err := reader.NewPointIter(context.Background(), options)
	if err != nil {
		return err
	}
	step := iterator.Next
	pair := makeNil(step)
	switch mode {
	case table.ModeReverse:
		pair, step = iterator.SeekLT(reader.upper, 0), iterator.Prev
	case table.ModeGet:
		pair = iterator.SeekPrefixGE(reader.lower, reader.lower, 0)
	default:
		pair = iterator.SeekGE(reader.lower, 0)
	}
	for ; pair != nil; pair = step() {
		key := pair.K.UserKey
		reader.entry.Key, reader.entry.Value = key[:len(key)-suffixBytes-1], pair.InPlaceValue()
		reader.entry.Timestamp = hlc.Timestamp(^binary.BigEndian.Uint64(key[len(key)-suffixBytes:]))
		if !visit(&reader.entry) {
			break
		}
	}
	return iterator.Close()
}

// makeNil declares a variable of a type that is internal to Pebble.
func makeNil[T any](func() *T) *T { return nil }

package comparison

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wilvane/tidemark/internal/env/osfs"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
)

type visitFunction func(span keyspan.Span, mode table.Mode, visit func(*table.Entry) bool) error

func generateEntries(yield func(*table.Entry) bool) {
	var entry table.Entry
	for row := range rowCount {
		entry.Key, entry.Value = appendKey(entry.Key[:0], row), appendValue(entry.Value[:0], row)
		if entry.Timestamp = hlc.MinValidTimestamp + hlc.Timestamp(row*2654435761%(1<<36)); !yield(&entry) {
			return
		}
	}
}

func buildSSTable(b *testing.B, path string) visitFunction {
	require.NoError(b, writeSSTable(path, generateEntries))
	reader, err := openSSTable(path, cacheBytes)
	require.NoError(b, err)
	return reader.visitEntries
}

func buildTable(b *testing.B, path string) visitFunction {
	store := table.NewStore(table.Options{FS: osfs.New(), Directory: filepath.Dir(path), BlockCacheBytes: cacheBytes, MaxOpenFiles: 1})
	writer, err := store.CreateTable(1, table.MakeID(0, 1), table.CompressionSmall)
	require.NoError(b, err)
	for entry := range generateEntries {
		_ = writer.Add(entry) // Finish repeats the error.
	}
	written, err := writer.Finish()
	require.NoError(b, err)
	var cursor table.Cursor
	return func(span keyspan.Span, mode table.Mode, visit func(*table.Entry) bool) error {
		cursor.Open(written, span, mode)
		defer cursor.Close()
		for entry := cursor.Next(); entry != nil && visit(entry); {
			entry = cursor.Next()
		}
		return cursor.GetError()
	}
}

// BenchmarkTable compares the formats at the same compression level. Run it with -benchtime 1x.
func BenchmarkTable(b *testing.B) {
	for name, build := range map[string]func(*testing.B, string) visitFunction{"sstable": buildSSTable, "tidemark": buildTable} {
		b.Run(name, func(b *testing.B) {
			path := filepath.Join(b.TempDir(), table.Number(1).GetFileName())
			var visitEntries visitFunction
			b.ReportMetric(measureCPU(rowCount, func() { visitEntries = build(b, path) }), "write-ns/row")
			info, err := os.Stat(path)
			require.NoError(b, err)
			b.ReportMetric(float64(info.Size())/rowCount, "B/row")
			var page, key []byte
			readRows := func(span keyspan.Span, mode table.Mode, expectedCount int) {
				count := 0
				err := visitEntries(span, mode, func(entry *table.Entry) bool {
					page = append(page[:0], entry.Value...)
					count++
					return count < expectedCount && bytes.Compare(entry.Key, span.Start) >= 0
				})
				if err != nil || count != expectedCount {
					b.Fatalf("read of %v returned %d rows and error %v", span, count, err)
				}
			}
			b.ReportMetric(measureCPU(rowCount, func() { readRows(keyspan.FromPrefix([]byte("t")), table.ModeBulk, rowCount) }), "bulk-read-ns/row")
			b.ReportMetric(measureWarmReads(func(row int) { readRows(getChannelSpan(row/messagesPerChannel), table.ModeReverse, pageRowCount) }), "ns/page")
			b.ReportMetric(measureWarmReads(func(row int) {
				key = append(appendKey(key[:0], row), 0)
				readRows(keyspan.Span{Start: key[:len(key)-1], End: key}, table.ModeGet, 1)
			}), "ns/get")
		})
	}
}

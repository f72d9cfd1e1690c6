package repository

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/rowblock"
)

// recordOverheadBytes is the memory of a rowblock.Record without its key and value.
const recordOverheadBytes = 80

func getRecordBytes(record *rowblock.Record) int {
	return len(record.Key) + len(record.Value) + recordOverheadBytes
}

// addVersion copies a put or a point delete to the changes, and keeps those within MaxChangeBytes, or else one version.
func (reader *RowReader) addVersion(record *rowblock.Record) {
	if !reader.Span.ContainsKey(record.Key) || record.Commit <= reader.deferredThrough && bytes.Equal(record.Key, reader.deferredKey) {
		return
	}
	copied, data := *record, slices.Concat(record.Key, record.Value)
	copied.Key, copied.Value = data[:len(record.Key)], data[len(record.Key):]
	reader.changes, reader.changeBytes = append(reader.changes, copied), reader.changeBytes+getRecordBytes(record)
	if reader.changeBytes > reader.MaxChangeBytes {
		// Each sort frees at least a quarter of the limit, so that the number of sorts is linear.
		if reader.compactChanges(); reader.changeBytes > reader.MaxChangeBytes/4*3 {
			reader.dropUpperHalf()
		}
	}
}

// compactChanges sorts the changes, and drops the repeated versions and those that no read of the restored cluster returns.
func (reader *RowReader) compactChanges() {
	slices.SortFunc(reader.changes, func(left, right rowblock.Record) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(right.Commit, left.Commit))
	})
	count := 0
	for index := range reader.changes {
		change := &reader.changes[index]
		if count > 0 && reader.isSuperseded(change, reader.changes[count-1].Key, reader.changes[count-1].Commit) {
			reader.changeBytes -= getRecordBytes(change)
		} else {
			reader.changes[count], count = *change, count+1
		}
	}
	reader.changes = slices.Delete(reader.changes, count, len(reader.changes))
}

// dropUpperHalf ends Span before the keys that have about the upper half of the compacted changes. If the first key alone has
// the lower half, which takes a hold, Span ends after that key, and its older versions are deferred.
func (reader *RowReader) dropUpperHalf() {
	changes, count := reader.changes, 1
	for keptBytes := getRecordBytes(&changes[0]); count < len(changes) && keptBytes < reader.changeBytes/2; count++ {
		keptBytes += getRecordBytes(&changes[count])
	}
	count = min(count, len(changes)-1)
	if count == 0 {
		return
	}
	key := bytes.Clone(changes[count].Key)
	if bytes.Equal(key, changes[0].Key) {
		reader.Span.End, reader.deferredKey, reader.deferredThrough = keyspan.GetSuccessor(key), key, changes[count].Commit
	} else {
		count = slices.IndexFunc(changes, func(change rowblock.Record) bool { return bytes.Equal(change.Key, key) })
		reader.Span.End, reader.deferredKey, reader.deferredThrough = key, nil, 0
	}
	for index := count; index < len(changes); index++ {
		reader.changeBytes -= getRecordBytes(&changes[index])
	}
	reader.changes = slices.Delete(changes, count, len(changes))
}

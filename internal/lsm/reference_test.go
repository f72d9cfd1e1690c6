package lsm

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

type row struct {
	Key, Value string
	Timestamp  hlc.Timestamp
}

// referenceMap keeps every version and tombstone, and has its own implementation of the rule.
type referenceMap struct {
	versions   map[string][]table.Entry
	tombstones []tombstone.Tombstone
}

func (reference *referenceMap) isHidden(version *table.Entry, readTimestamp hlc.Timestamp) bool {
	for index := range reference.tombstones {
		deletion := &reference.tombstones[index]
		if cmp.Or(version.LoadedOrigin, version.Timestamp) <= deletion.Cutoff && version.Timestamp < deletion.Commit &&
			deletion.Commit <= readTimestamp && deletion.Span.ContainsKey(version.Key) {
			return true
		}
	}
	return false
}

// getVisibleVersion returns nil if the key is absent at readTimestamp.
func (reference *referenceMap) getVisibleVersion(key string, readTimestamp hlc.Timestamp) (newest *table.Entry) {
	for index := range reference.versions[key] {
		version := &reference.versions[key][index]
		if version.Timestamp <= readTimestamp && (newest == nil || version.Timestamp > newest.Timestamp ||
			(version.Timestamp == newest.Timestamp && version.ID.Sequence > newest.ID.Sequence)) && !reference.isHidden(version, readTimestamp) {
			newest = version
		}
	}
	if newest == nil || newest.IsDelete {
		return nil
	}
	return newest
}

func (reference *referenceMap) scanRows(span keyspan.Span, readTimestamp hlc.Timestamp) (rows []row) {
	for _, key := range slices.Sorted(maps.Keys(reference.versions)) {
		if !span.ContainsKey([]byte(key)) {
			continue
		}
		if version := reference.getVisibleVersion(key, readTimestamp); version != nil {
			rows = append(rows, row{key, string(version.Value), version.GetOrigin()})
		}
	}
	return rows
}

// scanRows returns at most limit rows in scan order. A zero limit means all.
func scanRows(view *View, span keyspan.Span, readTimestamp hlc.Timestamp, reverse bool, limit int) (rows []row, err error) {
	err = view.Scan(span, readTimestamp, reverse, func(key, value []byte, timestamp hlc.Timestamp) bool {
		rows = append(rows, row{string(key), string(value), timestamp})
		return len(rows) != limit
	})
	return rows, err
}

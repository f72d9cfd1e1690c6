package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// maxSteppedEntryCount is how many entries a lookup passes before it seeks to its next key. Each seek
// halves that number, and each key that is reached without one doubles it.
const maxSteppedEntryCount = 16

// KeyState is what a load compares a row with.
type KeyState struct {
	// RowOrigin is the origin of the key's row, or zero if it has none.
	RowOrigin hlc.Timestamp
	// DeleteTimestamp is that of the key's newest stored point delete, even a hidden or shadowed one, or zero.
	DeleteTimestamp hlc.Timestamp
}

// LookUpKeys returns the state of each key at readTimestamp, without the point deletes at or below deletesAfter.
// keys are sorted and distinct, and within the view's span.
func (view *View) LookUpKeys(keys [][]byte, deletesAfter, readTimestamp hlc.Timestamp) ([]KeyState, error) {
	states, newest := make([]KeyState, len(keys)), []table.Entry(nil)
	err := view.visitVersions(keys, 0, func(index int, entry *table.Entry) bool {
		if entry.Timestamp > readTimestamp {
			return true
		}
		if newest == nil {
			newest = make([]table.Entry, len(keys))
		}
		if entry.CompareVersions(&newest[index]) < 0 {
			newest[index] = table.Entry{Timestamp: entry.Timestamp, LoadedOrigin: entry.LoadedOrigin, ID: entry.ID, IsDelete: entry.IsDelete}
		}
		if entry.IsDelete && entry.Timestamp > deletesAfter {
			states[index].DeleteTimestamp = max(states[index].DeleteTimestamp, entry.Timestamp)
		}
		return !entry.IsDelete && entry.Timestamp > deletesAfter
	})
	if err != nil {
		return nil, err
	}
	tombstones := view.tombstones.NewCursor(readTimestamp)
	for index := range newest {
		entry := &newest[index]
		if entry.Timestamp != 0 && !entry.IsDelete && !tombstones.IsHidden(keys[index], entry.GetOrigin(), entry.Timestamp) {
			states[index].RowOrigin = entry.GetOrigin()
		}
	}
	return states, nil
}

// FindChangedKeys reports for each key whether it has a version above since, or is in the span of a tombstone that committed
// above since. keys are as for LookUpKeys. If since is at or above the GC threshold, no compaction changes the result.
func (view *View) FindChangedKeys(keys [][]byte, since hlc.Timestamp) ([]bool, error) {
	isChanged := make([]bool, len(keys))
	var spans []keyspan.Span
	for _, later := range view.ListTombstones(getKeyHull(keys), since, hlc.MaxTimestamp) {
		spans = append(spans, later.Span)
	}
	for _, span := range keyspan.Merge(spans) {
		for index := findKeyIndex(keys, span.Start); index < len(keys) && span.EndsAfter(keys[index]); index++ {
			isChanged[index] = true
		}
	}
	err := view.visitVersions(keys, since, func(index int, entry *table.Entry) bool {
		isChanged[index] = isChanged[index] || entry.Timestamp > since
		return false
	})
	return isChanged, err
}

// ListTombstones returns the tombstones that overlap span and committed in (committedAfter, readTimestamp], in no particular
// order. Those at or below the GC threshold may be missing. Their keys must not be modified.
func (view *View) ListTombstones(span keyspan.Span, committedAfter, readTimestamp hlc.Timestamp) []tombstone.Tombstone {
	return view.tombstones.ListOverlapping(span, committedAfter, readTimestamp)
}

func getKeyHull(keys [][]byte) keyspan.Span {
	if len(keys) == 0 {
		return emptySpan
	}
	return keyspan.Span{Start: keys[0], End: keyspan.GetSuccessor(keys[len(keys)-1])}
}

// findKeyIndex returns the index of the first of keys that is at or above key.
func findKeyIndex(keys [][]byte, key []byte) int {
	index, _ := slices.BinarySearchFunc(keys, key, bytes.Compare)
	return index
}

// versionVisitor receives a version of the key at index. It returns false to skip that key's older versions in the same source.
type versionVisitor func(index int, entry *table.Entry) bool

// visitVersions visits the versions of keys, hidden or not, source by source and newest first. It may omit those at or below since.
func (view *View) visitVersions(keys [][]byte, since hlc.Timestamp, visit versionVisitor) error {
	hull := getKeyHull(keys)
	join := keyJoin{keys: keys, hull: hull, readMode: view.readMode, visit: visit}
	var buffered bufferCursor
	for _, buffer := range view.buffers {
		buffered.open(buffer, join.hull, table.ModeForward)
		if err := join.readSource(&buffered, nil); err != nil {
			return err
		}
	}
	var stored table.Cursor
	for _, live := range view.skipTablesThrough(since) {
		source := live.file.Table
		if source.MaxTimestamp <= since || !live.span.Overlaps(hull) {
			continue
		}
		join.keys, join.firstIndex = keys[:findKeyIndex(keys, live.span.End)], findKeyIndex(keys, live.span.Start)
		if join.firstIndex == len(join.keys) {
			continue
		}
		join.hull = keyspan.Span{Start: keys[join.firstIndex], End: hull.End}
		stored.Open(source, join.hull, table.ModeForward)
		stored.SetReadMode(view.readMode)
		if err := join.readSource(&stored, source); err != nil {
			return err
		}
	}
	return nil
}

// keyJoin intersects sorted keys with the entries of a source. Each side skips to the other's next key, so
// keys that fall into one gap of the source cost one search together.
type keyJoin struct {
	// The source is searched for keys from firstIndex on, which hull contains.
	keys       [][]byte
	firstIndex int
	hull       keyspan.Span
	readMode   ReadMode
	visit      versionVisitor
}

// readSource reads a cursor that was opened on hull, and closes it. source is its table, or nil for a write buffer.
func (join *keyJoin) readSource(cursor entryCursor, source *table.Table) error {
	defer cursor.Close()
	keys, index, steppedCount, stepLimit, hasSought := join.keys, join.firstIndex, 0, maxSteppedEntryCount, false
	resetSteps := func() {
		if !hasSought {
			stepLimit = min(2*stepLimit+1, maxSteppedEntryCount)
		}
		steppedCount, hasSought = 0, false
	}
	for entry := cursor.Next(); entry != nil && index < len(keys); {
		switch order := bytes.Compare(entry.Key, keys[index]); {
		case order > 0:
			index += findKeyIndex(keys[index:], entry.Key)
			resetSteps()
		case order == 0:
			if !join.visit(index, entry) {
				index++
			}
			entry = cursor.Next()
			resetSteps()
		case steppedCount < stepLimit:
			entry, steppedCount = cursor.Next(), steppedCount+1
		case source != nil && !source.MayContainKey(keys[index]):
			index++
		default:
			cursor.SeekSpan(keyspan.Span{Start: keys[index], End: join.hull.End})
			entry, stepLimit, hasSought = cursor.Next(), stepLimit/2, true
			if source != nil && entry != nil && !bytes.Equal(entry.Key, keys[index]) {
				if err := source.LoadFilter(keys[index], join.readMode); err != nil {
					return err
				}
			}
		}
	}
	return cursor.GetError()
}

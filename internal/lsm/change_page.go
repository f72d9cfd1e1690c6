package lsm

import (
	"bytes"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// ChangeWindow selects the changes in Span with a commit timestamp above After, which is not zero, and at or below Through.
type ChangeWindow struct {
	Span           keyspan.Span
	After, Through hlc.Timestamp
}

// ChangeVisitor receives the changes of a window. An entry is valid only during the call.
type ChangeVisitor interface {
	// VisitVersion gets each put and point delete, hidden or not, by key and then oldest first. Of tied versions it gets the winner.
	VisitVersion(*table.Entry)
	// VisitTombstone follows all versions. The tombstone is clipped to the window.
	VisitTombstone(tombstone.Tombstone)
}

// ReadChanges visits every change of the returned window. That is all of window, or a part with the same start and After if
// the versions or the tombstones exceed about maxBytes, which is positive. The view must be readable at window.After.
func (view *View) ReadChanges(window ChangeWindow, maxBytes int, visitor ChangeVisitor) (ChangeWindow, error) {
	tables := slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool { return live.file.MinTimestamp > window.Through })
	// No key is empty. Only a flush may read a buffer without any bound.
	span := window.Span.Intersect(keyspan.Span{Start: []byte{0}})
	merger := openMerger(&mergeInput{buffers: view.buffers, tables: tables, span: span, mode: table.ModeBulk, since: window.After})
	window = view.visitChanges(window, maxBytes, merger.nextEntry, new(keyVersions), visitor)
	return window, merger.close()
}

// visitChanges is ReadChanges for the entries of nextEntry, which start at the window and are in order.
func (view *View) visitChanges(window ChangeWindow, maxBytes int, nextEntry func() *table.Entry, versions *keyVersions,
	visitor ChangeVisitor,
) ChangeWindow {
	tombstones := view.listTombstones(&window, maxBytes)
	versions.visitVersions(&window, maxBytes, nextEntry, visitor)
	for _, listed := range tombstones {
		if listed.Commit <= window.Through && listed.Span.Overlaps(window.Span) {
			listed.Span = listed.Span.Intersect(window.Span)
			visitor.VisitTombstone(listed)
		}
	}
	return window
}

// listTombstones lowers window.Through if the tombstones exceed maxBytes. If those of the last commit double that, it also shortens window.Span.
func (view *View) listTombstones(window *ChangeWindow, maxBytes int) (tombstones []tombstone.Tombstone) {
	remainingBytes := maxBytes
	for next := range view.tombstones.ListCommittedAfter(window.After) {
		if next.Commit > window.Through {
			break
		}
		if next.Span.Overlaps(window.Span) {
			tombstones = append(tombstones, next)
			if remainingBytes -= getChangeBytes(next); remainingBytes <= 0 {
				window.Through = next.Commit
			}
		}
	}
	if remainingBytes < -maxBytes {
		window.Span.End = findPageEnd(window.Span, tombstones, maxBytes)
	}
	return tombstones
}

func getChangeBytes(listed tombstone.Tombstone) int {
	return len(listed.Span.Start) + len(listed.Span.End) + historyEntryBytes
}

// findPageEnd returns the end of a non-empty first part of span, in which about maxBytes of tombstones start.
func findPageEnd(span keyspan.Span, tombstones []tombstone.Tombstone, maxBytes int) []byte {
	byStart := slices.Clone(tombstones)
	slices.SortFunc(byStart, func(left, right tombstone.Tombstone) int { return bytes.Compare(left.Span.Start, right.Span.Start) })
	for _, listed := range byStart {
		if maxBytes <= 0 && bytes.Compare(listed.Span.Start, span.Start) > 0 {
			return bytes.Clone(listed.Span.Start)
		}
		maxBytes -= getChangeBytes(listed)
	}
	return span.End
}

// visitVersions shortens window.Span if the versions exceed maxBytes. If those of the first key do, it also lowers window.Through.
func (versions *keyVersions) visitVersions(window *ChangeWindow, maxBytes int, nextEntry func() *table.Entry, visitor ChangeVisitor) {
	const skippedBytesDivisor = 8 // A version outside the window costs this fraction of its size.
	version := &versions.decoded
	for entry, hasVisited := nextEntry(), false; entry != nil && window.Span.EndsAfter(entry.Key); {
		if maxBytes <= 0 {
			window.Span.End = bytes.Clone(entry.Key)
			break
		}
		for versions.reset(entry.Key, maxBytes); entry != nil && bytes.Equal(entry.Key, versions.key); entry = nextEntry() {
			if window.After < entry.Timestamp && entry.Timestamp <= window.Through {
				versions.addOlder(entry)
			} else {
				maxBytes -= 1 + (len(entry.Key)+len(entry.Value))/skippedBytesDivisor
			}
		}
		if versions.hasDropped && hasVisited {
			window.Span.End = bytes.Clone(versions.key)
			break
		}
		for _, offset := range slices.Backward(versions.offsets) {
			version.DecodeRecord(versions.records[offset:])
			visitor.VisitVersion(version)
			hasVisited = true
		}
		if maxBytes -= len(versions.records); versions.hasDropped {
			window.Span.End, window.Through = keyspan.GetSuccessor(versions.key), version.Timestamp
			break
		}
	}
}

// keyVersions holds the oldest of the versions of one key that were added, newest first.
type keyVersions struct {
	key, records []byte
	offsets      []int
	maxBytes     int
	oldest       hlc.Timestamp
	hasDropped   bool
	decoded      table.Entry
}

func (versions *keyVersions) reset(key []byte, maxBytes int) {
	*versions = keyVersions{key: append(versions.key[:0], key...), records: versions.records[:0], offsets: versions.offsets[:0]}
	versions.maxBytes = maxBytes
}

// addOlder first drops the newer versions if they exceed maxBytes.
func (versions *keyVersions) addOlder(entry *table.Entry) {
	if entry.Timestamp == versions.oldest { // It has lost a tie.
		return
	}
	if len(versions.records) > versions.maxBytes {
		versions.records, versions.offsets, versions.hasDropped = versions.records[:0], versions.offsets[:0], true
	}
	versions.offsets, versions.oldest = append(versions.offsets, len(versions.records)), entry.Timestamp
	versions.records = entry.AppendRecord(versions.records)
}

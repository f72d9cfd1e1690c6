package lsm

import (
	"bytes"
	"cmp"
	"iter"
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

// changeSource has the versions of a window. It may also have others.
type changeSource interface {
	// nextEntry returns the entries in their order from the window's start, and then nil.
	nextEntry() *table.Entry
	// listOldestFirst yields the entries of key in reverse order, without the cost of most that precede the window.
	listOldestFirst(key []byte) iter.Seq[*table.Entry]
}

// mergedChanges is the changeSource of a view's buffers and tables.
type mergedChanges struct {
	*merger
	input      mergeInput
	reverseErr error
}

func (view *View) openChanges(window ChangeWindow) *mergedChanges {
	tables := slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool { return live.file.MinTimestamp > window.Through })
	// No key is empty. Only a flush may read a buffer without any bound.
	span := window.Span.Intersect(keyspan.Span{Start: []byte{0}})
	input := mergeInput{buffers: view.buffers, tables: tables, span: span, mode: table.ModeBulk, since: window.After}
	return &mergedChanges{merger: openMerger(&input), input: input}
}

func (changes *mergedChanges) listOldestFirst(key []byte) iter.Seq[*table.Entry] {
	return func(yield func(*table.Entry) bool) {
		input := changes.input
		// With a lower timestamp, the sources would read all newer versions in order to omit them.
		input.span, input.mode, input.timestamp = keyspan.FromKey(key), table.ModeReverse, hlc.MaxTimestamp
		reverse := openMerger(&input)
		for entry := reverse.nextEntry(); entry != nil; entry = reverse.nextEntry() {
			if !entry.IsPlaceholder() && !yield(entry) {
				break
			}
		}
		changes.reverseErr = reverse.close()
	}
}

// ReadChanges visits every change of the returned window. That is all of window, or a part with the same start and After if
// the versions or the tombstones exceed about maxBytes, which is positive. The view must be readable at window.After.
func (view *View) ReadChanges(window ChangeWindow, maxBytes int, visitor ChangeVisitor) (ChangeWindow, error) {
	changes := view.openChanges(window)
	window = view.visitChanges(window, maxBytes, changes, new(keyVersions), visitor)
	return window, cmp.Or(changes.close(), changes.reverseErr)
}

// visitChanges is ReadChanges for the versions of source.
func (view *View) visitChanges(window ChangeWindow, maxBytes int, source changeSource, versions *keyVersions, visitor ChangeVisitor,
) ChangeWindow {
	tombstones := view.listTombstones(&window, maxBytes)
	versions.visitVersions(&window, maxBytes, source, visitor)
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
func (versions *keyVersions) visitVersions(window *ChangeWindow, maxBytes int, source changeSource, visitor ChangeVisitor) {
	const skippedBytesDivisor = 8 // A version outside the window costs this fraction of its size.
	remainingBytes := maxBytes
	for entry, isFirstKey := source.nextEntry(), true; entry != nil && window.Span.EndsAfter(entry.Key); isFirstKey = false {
		isOnlyKey := isFirstKey && !window.Span.EndsAfter(keyspan.GetSuccessor(entry.Key)) // As after each page of this key.
		for versions.reset(entry.Key); entry != nil && bytes.Equal(entry.Key, versions.key); entry = source.nextEntry() {
			if isOnlyKey || len(versions.records) >= remainingBytes {
				if isFirstKey {
					window.Span.End = keyspan.GetSuccessor(versions.key)
					versions.visitOldestVersions(window, maxBytes, source, visitor)
				} else {
					window.Span.End = bytes.Clone(versions.key)
				}
				return
			}
			if window.After < entry.Timestamp && entry.Timestamp <= window.Through {
				versions.addOlder(entry)
			} else {
				remainingBytes -= 1 + (len(entry.Key)+len(entry.Value))/skippedBytesDivisor
			}
		}
		for _, offset := range slices.Backward(versions.offsets) {
			versions.visitRecord(offset, visitor)
		}
		remainingBytes -= len(versions.records)
	}
}

// visitOldestVersions visits the versions of versions.key, and lowers window.Through if they exceed maxBytes.
func (versions *keyVersions) visitOldestVersions(window *ChangeWindow, maxBytes int, source changeSource, visitor ChangeVisitor) {
	// records has the version at this timestamp, which is visited once no other can win a tie with it.
	pending := window.After
	for entry := range source.listOldestFirst(versions.key) {
		if entry.Timestamp > window.Through {
			break
		} else if entry.Timestamp <= window.After {
			continue
		}
		if pending != window.After && entry.Timestamp != pending {
			if maxBytes -= len(versions.records); maxBytes <= 0 {
				window.Through = pending
				break
			}
			versions.visitRecord(0, visitor)
		}
		versions.records, pending = entry.AppendRecord(versions.records[:0]), entry.Timestamp
	}
	if pending != window.After {
		versions.visitRecord(0, visitor)
	}
}

// keyVersions holds versions of one key, newest first.
type keyVersions struct {
	key, records []byte
	offsets      []int
	oldest       hlc.Timestamp
	decoded      table.Entry
}

func (versions *keyVersions) reset(key []byte) {
	*versions = keyVersions{key: append(versions.key[:0], key...), records: versions.records[:0], offsets: versions.offsets[:0]}
}

func (versions *keyVersions) addOlder(entry *table.Entry) {
	if entry.Timestamp == versions.oldest { // It has lost a tie.
		return
	}
	versions.offsets, versions.oldest = append(versions.offsets, len(versions.records)), entry.Timestamp
	versions.records = entry.AppendRecord(versions.records)
}

func (versions *keyVersions) visitRecord(offset int, visitor ChangeVisitor) {
	versions.decoded.DecodeRecord(versions.records[offset:])
	visitor.VisitVersion(&versions.decoded)
}

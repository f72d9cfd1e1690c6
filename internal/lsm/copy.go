package lsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
)

// CopyPosition is a position in one pass of a copy into another tree. A pass reads the tombstones, and then the versions,
// that committed in (Since, Through].
type CopyPosition struct {
	// The copy omits the garbage at these thresholds. They are the same in all passes, at least those of both trees, and at most Through.
	GCThreshold, DeleteThreshold hlc.Timestamp
	Since, Through               hlc.Timestamp
	// The pass has read the tombstones through TombstoneTimestamp, the keys below Key, and the versions of Key above KeyTimestamp.
	// KeyTimestamp is at least GCThreshold, and one chunk has all versions of a key at or below that: whether a loaded one is
	// at its commit timestamp or at its origin depends on the replica's compactions.
	TombstoneTimestamp hlc.Timestamp
	Key                []byte
	KeyTimestamp       hlc.Timestamp
}

// CopyChunk holds encoded tombstones and versions.
type CopyChunk struct{ Tombstones, Records []byte }

// ReadCopy returns about maxBytes from position on, and advances position. isComplete is set at the end of the pass.
func (view *View) ReadCopy(position *CopyPosition, maxBytes int) (chunk CopyChunk, isComplete bool, err error) {
	if position.TombstoneTimestamp < position.Through {
		chunk.Tombstones = view.copyTombstones(position, maxBytes)
	}
	if position.TombstoneTimestamp == position.Through {
		chunk.Records, isComplete, err = view.copyVersions(position, maxBytes-len(chunk.Tombstones))
	}
	return chunk, isComplete, err
}

func (view *View) copyTombstones(position *CopyPosition, maxBytes int) []byte {
	remaining := listTombstonesAbove(view.tombstones, max(position.GCThreshold, position.Since, position.TombstoneTimestamp))
	remaining = slices.DeleteFunc(remaining, func(candidate tombstone.Tombstone) bool { return candidate.Commit > position.Through })
	slices.SortStableFunc(remaining, func(left, right tombstone.Tombstone) int { return cmp.Compare(left.Commit, right.Commit) })
	position.TombstoneTimestamp = position.Through
	if len(remaining) == 0 {
		return nil
	}
	byteCount := 0
	for index, next := range remaining {
		if byteCount >= maxBytes && next.Commit > remaining[index-1].Commit {
			position.TombstoneTimestamp, remaining = next.Commit-1, remaining[:index]
			break
		}
		byteCount += estimateCopiedBytes(next)
	}
	return tombstone.AppendEncoded(nil, remaining)
}

func estimateCopiedBytes(copied tombstone.Tombstone) int {
	return tombstoneOverheadBytes + len(copied.Span.Start) + len(copied.Span.End)
}

// EstimateTombstoneBytes returns what the chunk's tombstones count towards the maxBytes of ReadCopy.
func (chunk CopyChunk) EstimateTombstoneBytes() (byteCount int) {
	if len(chunk.Tombstones) == 0 {
		return 0
	}
	tombstones, _ := tombstone.Decode(chunk.Tombstones) // AddCopy reports a malformed chunk.
	for _, copied := range tombstones {
		byteCount += estimateCopiedBytes(copied)
	}
	return byteCount
}

func (view *View) copyVersions(position *CopyPosition, maxBytes int) (records []byte, isComplete bool, _ error) {
	tables := slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool { return live.file.MaxTimestamp <= position.Since })
	filter := openGarbageFilter(mergeInput{
		buffers: view.buffers, tables: tables, tombstones: view.tombstones, timestamp: position.GCThreshold,
		span: view.span.Intersect(keyspan.Span{Start: position.Key}),
	}, position.DeleteThreshold, nil)
	var last table.Entry
	for entry := filter.nextEntry(); entry != nil; entry = filter.nextEntry() {
		if entry.Timestamp <= position.Since || entry.Timestamp > position.Through ||
			entry.Timestamp > position.KeyTimestamp && bytes.Equal(entry.Key, position.Key) {
			continue
		}
		keyTimestamp := max(entry.Timestamp, position.GCThreshold)
		if len(records) >= max(maxBytes, 1) && (keyTimestamp != last.Timestamp || !bytes.Equal(entry.Key, last.Key)) {
			position.Key, position.KeyTimestamp = bytes.Clone(entry.Key), keyTimestamp
			return records, false, filter.close()
		}
		records, last.Key, last.Timestamp = entry.AppendRecord(records), append(last.Key[:0], entry.Key...), keyTimestamp
	}
	return records, true, filter.close()
}

// AddCopy adds the next chunk of a copy of the keys that ExtendSpan has added. Unlike other writes, its versions may be at or
// below the GC threshold, where none of them is garbage. The thresholds must not rise before the last chunk. It belongs to the writer.
func (tree *Tree) AddCopy(chunk CopyChunk) error {
	if len(chunk.Tombstones) > 0 {
		tombstones, err := tombstone.Decode(chunk.Tombstones)
		if err != nil {
			return fmt.Errorf("decode %d bytes of copied tombstones: %w", len(chunk.Tombstones), err)
		}
		tree.AddTombstones(tombstones)
	}
	for records := chunk.Records; len(records) > 0; {
		var entry table.Entry
		size := entry.DecodeRecord(records)
		if size == 0 {
			return fmt.Errorf("the copied record at offset %d is truncated", len(chunk.Records)-len(records))
		}
		tree.addEntry(&entry)
		records = records[size:]
	}
	return nil
}

// ErrKeysPastEnd reports that a table still has keys past the tree's end, because another compaction is running.
var ErrKeysPastEnd = errors.New("a table has keys past the end of the span")

func (tree *Tree) listTablesPastEnd() []liveTable {
	view := tree.peekView()
	if view == nil {
		return nil
	}
	allowed := keyspan.Span{End: view.span.End}
	return slices.DeleteFunc(slices.Clone(view.tables), func(live liveTable) bool { return allowed.ContainsSpan(live.file.Span) })
}

// HasKeysPastEnd reports whether RemoveKeysPastEnd has work. It does no I/O.
func (tree *Tree) HasKeysPastEnd() bool { return len(tree.listTablesPastEnd()) > 0 }

// RemoveKeysPastEnd rewrites the tables that have keys past the tree's end. Another tree may have deleted and erased those since a split.
func (tree *Tree) RemoveKeysPastEnd() error {
	splitCount := tree.splitCount.Load()
	for _, live := range tree.listTablesPastEnd() {
		if err := (&Compaction{tree: tree, splitCount: splitCount, kind: rewritesTable, inputs: []liveTable{live}}).Run(); err != nil {
			return err
		}
	}
	if tree.HasKeysPastEnd() {
		return ErrKeysPastEnd
	}
	return nil
}

// ExtendSpan checkpoints the tree as spec, whose span has a higher end. The added keys are empty. It has the contract of Split,
// and may also be called again after ErrKeysPastEnd.
func (tree *Tree) ExtendSpan(spec TreeSpec, gcThreshold, highestTimestamp hlc.Timestamp) error {
	if err := tree.RemoveKeysPastEnd(); err != nil {
		return err
	}
	_, err := tree.replaceSpans([]TreeSpec{spec}, gcThreshold, highestTimestamp)
	return err
}

// LimitSpan undoes ExtendSpan without I/O. The tree keeps its span, and the keys outside span, until its next checkpoint or
// split, which must precede another ExtendSpan. It belongs to the writer.
func (tree *Tree) LimitSpan(span keyspan.Span) { tree.spanLimit = span }

// ExceedsSpan reports whether the tree's span has keys outside span.
func (tree *Tree) ExceedsSpan(span keyspan.Span) bool {
	view := tree.peekView()
	return view != nil && !span.ContainsSpan(view.span)
}

// ListTombstonesAbove returns the tombstones that committed above timestamp, which is at least the GC threshold. It does no I/O.
func (tree *Tree) ListTombstonesAbove(timestamp hlc.Timestamp) []tombstone.Tombstone {
	if view := tree.peekView(); view != nil {
		return listTombstonesAbove(view.tombstones, timestamp)
	}
	return nil
}

// HasVersions reports whether the tree may store a version within its span. It does no I/O.
func (tree *Tree) HasVersions() bool {
	view := tree.peekView()
	if view == nil || len(view.tables) > 0 {
		return true
	}
	isFound := false
	for _, buffer := range view.buffers {
		buffer.sampleEntries(1, func(*table.Entry, float64) bool {
			isFound = true
			return false
		})
	}
	return isFound
}

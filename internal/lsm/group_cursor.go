package lsm

import (
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/keyspan"
	"github.com/wilvane/tidemark/internal/table"
	"github.com/wilvane/tidemark/internal/tombstone"
	"github.com/wilvane/tidemark/internal/visibility"
)

const (
	// emptyGroupWork is the cost of seeking a group that yields no version.
	emptyGroupWork = 8
	// A cursor yields a placeholder after omitting maxOmittedGroupCount groups.
	maxOmittedGroupCount = 64
)

// groupCursor yields the versions that a region shows at a timestamp. It reads each group from those buffers
// and tables whose timestamps overlap the group's.
type groupCursor struct {
	region *visibility.Region
	groups visibility.Iterator
	span   keyspan.Span
	// The cursor yields the versions in (since, timestamp].
	since, timestamp hlc.Timestamp
	mode             table.Mode
	readMode         ReadMode
	filter           *table.ScanFilter

	buffers []timedBuffer
	tables  []liveTable

	// Once the scan has met a version that a newer tombstone hides, the cursor omits whole groups that those hide.
	tombstones       tombstone.Cursor
	checksTombstones bool

	// members reads group if that has several keys, and is otherwise nil.
	group   visibility.Group
	members *merger
	entry   table.Entry
	err     error

	// These are scratch space.
	groupBuffers []*writeBuffer
	groupTables  []liveTable
	groupEnd     []byte
	finder       versionFinder
}

// timedBuffer is a write buffer with its timestamps at the start of a scan.
type timedBuffer struct {
	buffer                     *writeBuffer
	minTimestamp, maxTimestamp hlc.Timestamp
}

func (cursor *groupCursor) open(input *mergeInput, filter *table.ScanFilter) {
	cursor.region, cursor.since, cursor.timestamp = input.region, input.since, min(input.timestamp, input.region.ValidThrough)
	cursor.mode, cursor.readMode, cursor.filter, cursor.tables = input.mode, input.readMode, filter, input.tables
	cursor.tombstones = input.tombstones.NewCursorAfter(input.region.ValidThrough, input.timestamp)
	for _, buffer := range input.buffers {
		lowest, highest := buffer.getTimestampRange()
		cursor.buffers = append(cursor.buffers, timedBuffer{buffer, lowest, highest})
	}
	cursor.SeekSpan(input.span)
}

// SeekSpan moves the cursor to the first version of span.
func (cursor *groupCursor) SeekSpan(span keyspan.Span) {
	cursor.closeMembers()
	cursor.span, cursor.groups = span, cursor.region.NewIterator(span, cursor.timestamp, cursor.mode == table.ModeReverse)
}

// Next returns nil at the end, and after an error.
func (cursor *groupCursor) Next() *table.Entry {
	if entry := cursor.nextMember(); entry != nil {
		return entry
	}
	group := &cursor.group
	for groupCount := 1; cursor.err == nil && cursor.groups.NextGroup(group); groupCount++ {
		if group.LastCommit > cursor.since && !cursor.isGroupHidden() {
			entry := cursor.enterGroup()
			if entry != nil {
				return entry
			}
			cursor.filter.ExcessWork += emptyGroupWork // A compaction may have removed the versions.
		} else if groupCount%maxOmittedGroupCount == 0 {
			cursor.filter.ExcessWork += maxOmittedGroupCount
		} else {
			continue
		}
		if cursor.err == nil && cursor.span.ContainsKey(group.FirstKey) {
			cursor.entry = table.MakePlaceholder(group.FirstKey, cursor.mode == table.ModeReverse)
			return &cursor.entry
		}
	}
	return nil
}

// enterGroup returns the first version of group, or nil.
func (cursor *groupCursor) enterGroup() *table.Entry {
	group := &cursor.group
	since, through := max(group.FirstCommit-1, cursor.since), min(group.LastCommit, cursor.timestamp)
	cursor.groupEnd = append(append(cursor.groupEnd[:0], group.LastKey...), 0)
	buffers, tables := cursor.selectSources(since, through)
	if group.HasOneKey() {
		cursor.entry, cursor.err = cursor.finder.findVersion(buffers, tables, group.FirstKey, through, cursor.readMode)
		if cursor.err != nil || cursor.entry.Timestamp <= since {
			return nil
		}
		return &cursor.entry
	}
	cursor.members = openMerger(&mergeInput{
		buffers: buffers, tables: tables, span: cursor.span.Intersect(keyspan.Span{Start: group.FirstKey, End: cursor.groupEnd}),
		since: since, timestamp: through, mode: cursor.mode, readMode: cursor.readMode,
	})
	return cursor.nextMember()
}

// selectSources returns the buffers and tables that may have a version of the group in (since, through].
func (cursor *groupCursor) selectSources(since, through hlc.Timestamp) ([]*writeBuffer, []liveTable) {
	cursor.groupBuffers, cursor.groupTables = cursor.groupBuffers[:0], cursor.groupTables[:0]
	for _, timed := range cursor.buffers {
		if timed.maxTimestamp > since && timed.minTimestamp <= through {
			cursor.groupBuffers = append(cursor.groupBuffers, timed.buffer)
		}
	}
	for run := range listRuns(cursor.tables) {
		for _, live := range clipRun(run, keyspan.Span{Start: cursor.group.FirstKey, End: cursor.groupEnd}) {
			if live.file.MaxTimestamp > since && live.file.MinTimestamp <= through {
				cursor.groupTables = append(cursor.groupTables, live)
			}
		}
	}
	return cursor.groupBuffers, cursor.groupTables
}

func (cursor *groupCursor) nextMember() (entry *table.Entry) {
	if cursor.members != nil {
		entry = cursor.members.nextEntry()
	}
	if entry == nil {
		cursor.closeMembers()
	}
	return entry
}

func (cursor *groupCursor) closeMembers() {
	if cursor.members != nil {
		cursor.filter.ExcessWork += cursor.members.filter.ExcessWork
		cursor.filter.LoadingWork += cursor.members.filter.LoadingWork
		cursor.members, cursor.err = nil, cursor.members.close()
	}
}

// SkipHidden lets Next omit the groups that tombstones hide.
func (cursor *groupCursor) SkipHidden(tombstone.HiddenSet) { cursor.checksTombstones = true }

func (cursor *groupCursor) isGroupHidden() bool {
	group, tombstones := &cursor.group, &cursor.tombstones
	return cursor.checksTombstones && tombstone.CoversVersion(tombstones.Seek(group.FirstKey), group.LastCommit) &&
		tombstones.GetInterval().EndsAfter(group.LastKey)
}

// GetError returns the error that ended the iteration, if any.
func (cursor *groupCursor) GetError() error { return cursor.err }

// Close drops the cursor's references, so that it can be pooled.
func (cursor *groupCursor) Close() {
	cursor.closeMembers()
	clear(cursor.buffers)
	clear(cursor.groupBuffers[:cap(cursor.groupBuffers)])
	clear(cursor.groupTables[:cap(cursor.groupTables)])
	cursor.region, cursor.groups, cursor.group = nil, visibility.Iterator{}, visibility.Group{}
	cursor.buffers, cursor.tables = cursor.buffers[:0], nil
	cursor.span, cursor.entry, cursor.err = keyspan.Span{}, table.Entry{}, nil
	cursor.tombstones, cursor.checksTombstones = tombstone.Cursor{}, false
}

package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/wilvane/tidemark/internal/env"
	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// restoreChunkBytes bounds the entries that a copy holds in memory.
const restoreChunkBytes = 4 << 20

// restoreSource has the usable entries of a generation that is set aside. Gaps and corruption divide a generation into runs
// of valid batches. Each run can be replayed alone, because a segment's first batch repeats the state of every group.
type restoreSource struct {
	// groups have slots in any of the runs, so only readEntries can read them.
	groups          []*Group
	lowestTimestamp hlc.Timestamp
	// intactSummary is nil unless the generation is one run of this node's segments.
	intactSummary *Summary
	filesByNumber map[uint64]env.File
}

// readGeneration replays every run of replayed. It changes no file.
func (log *Log) readGeneration(replayed generation) (*restoreSource, error) {
	source := &restoreSource{lowestTimestamp: hlc.MaxTimestamp, filesByNumber: map[uint64]env.File{}}
	indexesByKey := map[GroupKey]int{}
	for isFirstRun := true; ; isFirstRun = false {
		run := &Log{options: log.options, groupsByKey: map[GroupKey]*Group{}}
		summary, err := run.replayGeneration(replayed)
		if errors.Is(err, errRefusedSegment) {
			run.clearReplay()
		} else if err != nil {
			return nil, err
		} else if isFirstRun && summary.Corruption == nil {
			source.intactSummary = summary
		}
		for _, group := range run.groups {
			// Entries that continue neither an earlier run nor the checkpoint must not displace those that do.
			isUsable := isFirstRun || group.baseIndex <= log.options.GetCheckpointIndex(group.key)
			index, isFound := indexesByKey[group.key]
			switch {
			case group.isReservation(), isFound && source.groups[index].isMoreRecentThan(group):
			case isFound && (group.prependEntries(source.groups[index]) || isUsable):
				source.groups[index] = group
			case !isFound && isUsable:
				indexesByKey[group.key], source.groups = len(source.groups), append(source.groups, group)
			}
		}
		for _, segment := range summary.Segments {
			source.lowestTimestamp = min(source.lowestTimestamp, segment.LowestTimestamp)
		}
		if summary.Corruption == nil {
			return source, nil
		}
		remainingNumbers := replayed.listSegmentNumbers()[max(len(summary.Segments), 1):]
		replayed.names = nil
		for _, number := range remainingNumbers {
			replayed.names = append(replayed.names, formatFileName(number, segmentSuffix))
		}
	}
}

// prependEntries extends the group to the base of earlier, if that has the entry before the group's first.
func (group *Group) prependEntries(earlier *Group) (isJoined bool) {
	if !earlier.hasEntry(group.baseIndex, group.baseTerm) {
		return false
	}
	group.slots = slices.Concat(earlier.slots[:group.baseIndex-earlier.baseIndex], group.slots)
	group.baseIndex, group.baseTerm = earlier.baseIndex, earlier.baseTerm
	return true
}

// isMoreRecentThan compares the last entries as a Raft election does.
func (group *Group) isMoreRecentThan(other *Group) bool {
	return cmp.Or(
		cmp.Compare(group.getTerm(group.GetLastIndex()), other.getTerm(other.GetLastIndex())), cmp.Compare(group.GetLastIndex(), other.GetLastIndex())) > 0
}

// findRestoreIndex returns the index after which the live group needs the entries of source, if it needs any.
func (log *Log) findRestoreIndex(source *Group) (previousIndex uint64, isNeeded bool) {
	live := log.groupsByKey[source.key]
	switch {
	case !log.options.IsRestorable(source.key), live != nil && live.isMoreRecentThan(source):
		return 0, false
	case live == nil, live.baseIndex > max(source.baseIndex, log.options.GetCheckpointIndex(source.key)):
		return source.baseIndex, true
	case source.hasEntry(live.GetLastIndex(), live.getTerm(live.GetLastIndex())):
		return live.GetLastIndex(), source.isMoreRecentThan(live)
	}
	return source.baseIndex, true
}

// restoreGroups durably copies the entries of source that the live groups lack.
func (log *Log) restoreGroups(source *restoreSource) error {
	var byteCount int
	for _, group := range source.groups {
		if previousIndex, isNeeded := log.findRestoreIndex(group); isNeeded {
			byteCount += group.GetEntryBytes(previousIndex+1, group.GetLastIndex()+1)
		}
	}
	if hasSpace, err := log.options.CheckCopySpace(uint64(byteCount)); !hasSpace {
		return err
	}
	for _, group := range source.groups {
		if previousIndex, isNeeded := log.findRestoreIndex(group); isNeeded {
			if err := log.restoreGroup(source, group, previousIndex); err != nil {
				return err
			}
		}
	}
	return log.writeBatchesDurably()
}

// restoreGroup replaces the entries of the live group after previousIndex with those of restored, a group of source.
// The result is unverified, and keeps the later of the two terms.
func (log *Log) restoreGroup(source *restoreSource, restored *Group, previousIndex uint64) error {
	group := log.getOrCreateGroup(restored.key)
	state := HardState{Term: group.state.Term, Vote: group.state.Vote, RejoinTimestamp: max(group.state.RejoinTimestamp, restored.state.RejoinTimestamp)}
	if restored.state.Term > state.Term {
		state.Term, state.Vote = restored.state.Term, restored.state.Vote
	}
	group.isOpened = true
	defer func() { group.isOpened = false }()
	for {
		entries, err := source.readEntries(restored, previousIndex+1)
		if err != nil {
			return err
		}
		record := Record{Key: restored.key, State: state, PreviousIndex: previousIndex, PreviousTerm: restored.getTerm(previousIndex)}
		previousIndex += uint64(len(entries))
		record.State.Commit = min(restored.state.Commit, previousIndex)
		if group.writeRecord(&record, entries, source.lowestTimestamp); len(log.batches) > 1 || len(log.batches[0].buffer) >= restoreChunkBytes {
			err = log.writeBatchesDurably()
		}
		if err != nil || previousIndex == restored.GetLastIndex() {
			return err
		}
	}
}

// readEntries reads the entries of group from firstIndex on, until they fill a chunk or a segment.
func (source *restoreSource) readEntries(group *Group, firstIndex uint64) (entries []raft.Entry, err error) {
	log, byteCount := group.log, int64(0)
	for _, location := range group.slots[firstIndex-group.baseIndex-1:] {
		file, segmentPath := source.filesByNumber[location.segment], log.getPath(location.segment, segmentSuffix)
		if file == nil {
			if file, err = log.options.FS.Open(segmentPath); err != nil {
				return nil, err
			}
			source.filesByNumber[location.segment] = file
		}
		data := make([]byte, location.length)
		if count, err := file.ReadAt(data, int64(location.offset)); count < len(data) {
			return nil, fmt.Errorf("read %s: %w", segmentPath, err)
		}
		if computeChecksum(data) != location.checksum {
			return nil, fmt.Errorf("read %s: %w: the entry at offset %d has changed", segmentPath, ErrCorruption, location.offset)
		}
		entries = append(entries, raft.Entry{Index: firstIndex + uint64(len(entries)), Term: location.term, Data: data})
		if byteCount += int64(len(data) + raft.EntryOverheadBytes); byteCount >= min(restoreChunkBytes, log.options.SegmentBytes) {
			break
		}
	}
	return entries, nil
}

func (source *restoreSource) closeFiles() (err error) {
	for _, number := range slices.Sorted(maps.Keys(source.filesByNumber)) {
		err = errors.Join(err, source.filesByNumber[number].Close())
	}
	return err
}

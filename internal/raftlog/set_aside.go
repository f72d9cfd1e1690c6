package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/replica/raft"
)

// A segment that is missing or incomplete may return, and the others may hold the last copy of a write. After a loss, Open
// therefore sets the log aside, and starts a generation with higher segment numbers. Each Open then copies what the
// valid prefix of an earlier generation has beyond the live one, until the node has been repaired.

const (
	// startSuffix ends the name of an empty file whose number is the first of a generation.
	startSuffix = ".start"
	// generationGap leaves room for absent segments after the last one of a generation.
	generationGap = 1 << 20
	// restoreChunkBytes bounds the entries that a copy holds in memory.
	restoreChunkBytes = 4 << 20
)

// generation is the part of a log's directory from one start file to the next.
type generation struct {
	// firstNumber is zero for the segments before every start file.
	firstNumber uint64
	// names are its segments in ascending order. Those of the live generation include every spare.
	names []string
}

// splitGenerations returns the generations among names, which are sorted, with the live one last.
func splitGenerations(names []string) []generation {
	generations := []generation{{}}
	for _, name := range names {
		if number, isStart := parseFileName(name, startSuffix); isStart {
			generations = append(generations, generation{firstNumber: number})
		}
	}
	for _, name := range names {
		number, isSegment := parseFileName(name, segmentSuffix)
		if _, isSpare := parseFileName(name, spareSuffix); !isSegment && !isSpare {
			continue
		}
		index := len(generations) - 1
		for isSegment && generations[index].firstNumber > number {
			index--
		}
		generations[index].names = append(generations[index].names, name)
	}
	return generations
}

func (listed generation) listSegmentNumbers() (numbers []uint64) {
	for _, name := range listed.names {
		if number, isSegment := parseFileName(name, segmentSuffix); isSegment {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// hasRoomFor reports whether the disk can take a copy of the valid prefix in summary, and as much again.
func (log *Log) hasRoomFor(summary *Summary) bool {
	var byteCount uint64
	for _, segment := range summary.Segments {
		byteCount += uint64(segment.ValidBytes)
	}
	usage, err := log.options.FS.GetDiskUsage(log.options.Directory)
	return err != nil || usage.AvailableBytes >= 2*byteCount // The copy reports a failing disk.
}

// shouldSetAside is false for a log that lacks no segment between its first and last, on a disk without room for a copy.
// Such a log continues in place.
func (log *Log) shouldSetAside(live generation, summary *Summary) bool {
	numbers := live.listSegmentNumbers()
	return len(numbers) == 0 || numbers[len(numbers)-1]-numbers[0] >= uint64(len(numbers)) || log.hasRoomFor(summary)
}

// startGeneration durably ends previous. The new generation has its spares.
func (log *Log) startGeneration(previous generation) (generation, error) {
	// If every segment is absent, only the clock can give a number above theirs.
	const millisecondsPerNumber = 10
	clockNumber := uint64(max(log.options.Loop.GetWallTime().UnixMilli(), 0) / millisecondsPerNumber)
	next := generation{firstNumber: max(slices.Max(append(previous.listSegmentNumbers(), previous.firstNumber))+generationGap, clockNumber)}
	for _, name := range previous.names {
		if _, isSpare := parseFileName(name, spareSuffix); isSpare {
			next.names = append(next.names, name)
		}
	}
	file, err := log.options.FS.Create(log.getPath(next.firstNumber, startSuffix))
	if err != nil {
		return next, err
	}
	return next, errors.Join(file.Sync(), file.Close(), log.options.FS.SyncDirectory(log.options.Directory))
}

// restoreGenerations copies the groups of earlier that are more recent than the live ones.
func (log *Log) restoreGenerations(earlier []generation) error {
	log.setAsideTimestamp = hlc.MaxTimestamp
	for _, restored := range earlier {
		if restored.firstNumber != 0 {
			log.setAsideNames = append(log.setAsideNames, formatFileName(restored.firstNumber, startSuffix))
		}
		for _, number := range restored.listSegmentNumbers() {
			log.setAsideNames = append(log.setAsideNames, formatFileName(number, segmentSuffix))
		}
		source := &Log{options: log.options, groupsByKey: map[GroupKey]*Group{}}
		summary, err := source.replayGeneration(restored)
		if err != nil && !errors.Is(err, errRefusedSegment) {
			return err
		}
		isRefused, lowestTimestamp := err != nil, hlc.MaxTimestamp
		for _, segment := range summary.Segments {
			lowestTimestamp = min(lowestTimestamp, segment.LowestTimestamp)
		}
		if log.setAsideTimestamp = min(log.setAsideTimestamp, lowestTimestamp); isRefused || summary.Corruption != nil {
			log.setAsideTimestamp = 0
		} else if err := log.cutStaleBytes(summary); err != nil {
			return err
		}
		if isRefused || !log.hasRoomFor(summary) {
			continue
		}
		for _, group := range source.groups {
			if err == nil && !group.isReservation() && group.isMoreRecentThan(log.groupsByKey[group.key]) && log.options.IsRestorable(group.key) {
				err = log.restoreGroup(group, lowestTimestamp)
			}
		}
		if err := errors.Join(err, source.Close()); err != nil {
			return fmt.Errorf("copy the entries of the segments that are set aside: %w", err)
		}
	}
	return log.writeBatchesDurably()
}

// cutStaleBytes removes what the segments of summary have left from an earlier use of their files.
func (log *Log) cutStaleBytes(summary *Summary) error {
	for _, segment := range summary.Segments {
		file, err := log.options.FS.Open(log.getPath(segment.Number, segmentSuffix))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Truncate(segment.ValidBytes), file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// isMoreRecentThan compares the last entries as a Raft election does. other may be nil.
func (group *Group) isMoreRecentThan(other *Group) bool {
	return other == nil || cmp.Or(
		cmp.Compare(group.getTerm(group.GetLastIndex()), other.getTerm(other.GetLastIndex())), cmp.Compare(group.GetLastIndex(), other.GetLastIndex())) > 0
}

// restoreGroup replaces the entries of the live group with those of source, which belongs to an earlier generation.
// The result is unverified, and keeps the later of the two terms.
func (log *Log) restoreGroup(source *Group, lowestTimestamp hlc.Timestamp) error {
	group := log.getOrCreateGroup(source.key)
	state := HardState{Term: group.state.Term, Vote: group.state.Vote, RejoinTimestamp: max(group.state.RejoinTimestamp, source.state.RejoinTimestamp)}
	if source.state.Term > state.Term {
		state.Term, state.Vote = source.state.Term, source.state.Vote
	}
	group.isOpened = true
	defer func() { group.isOpened = false }()
	for previousIndex := source.baseIndex; ; {
		entries, err := source.readRestoredEntries(previousIndex + 1)
		if err != nil {
			return err
		}
		record := Record{Key: source.key, State: state, PreviousIndex: previousIndex, PreviousTerm: source.getTerm(previousIndex)}
		previousIndex += uint64(len(entries))
		record.State.Commit = min(source.state.Commit, previousIndex)
		if group.writeRecord(&record, entries, lowestTimestamp); len(log.batches) > 1 || len(log.batches[0].buffer) >= restoreChunkBytes {
			err = log.writeBatchesDurably()
		}
		if err != nil || previousIndex == source.GetLastIndex() {
			return err
		}
	}
}

// readRestoredEntries reads the entries from firstIndex on, until they fill a chunk or a segment.
func (group *Group) readRestoredEntries(firstIndex uint64) (entries []raft.Entry, err error) {
	log, byteCount := group.log, int64(0)
	for _, location := range group.slots[firstIndex-group.baseIndex-1:] {
		segment, segmentPath := log.getSegment(location.segment), log.getPath(location.segment, segmentSuffix)
		if segment.file == nil {
			if segment.file, err = log.options.FS.Open(segmentPath); err != nil {
				return nil, err
			}
		}
		data := make([]byte, location.length)
		if count, err := segment.file.ReadAt(data, int64(location.offset)); count < len(data) {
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

// writeBatchesDurably writes the waiting batches. It blocks, so only Open may call it.
func (log *Log) writeBatchesDurably() error {
	for len(log.batches) > 0 {
		next := log.batches[0]
		next.isRetry = true // A direct write would finish on the loop.
		log.padBatch(next)
		if _, err := log.writeBatch(next); err != nil {
			return err
		}
		log.markDurable(next)
	}
	log.evictEntries()
	return nil
}

// HasSetAsideFiles reports whether the directory has files of an earlier generation.
func (log *Log) HasSetAsideFiles() bool { return len(log.setAsideNames) > 0 }

// GetSetAsideTimestamp is GetLowestTimestamp for those files. It is zero if a part of them cannot be read.
func (log *Log) GetSetAsideTimestamp() hlc.Timestamp { return log.setAsideTimestamp }

// PlanSetAsideRemoval returns a task that durably removes those files, and a function to call on the loop after its success.
func (log *Log) PlanSetAsideRemoval() (task func() error, finish func()) {
	names := log.setAsideNames
	return func() error {
		for _, name := range slices.Backward(names) {
			if err := log.options.FS.Remove(path.Join(log.options.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return log.options.FS.SyncDirectory(log.options.Directory)
	}, func() { log.setAsideNames, log.setAsideTimestamp = nil, hlc.MaxTimestamp }
}

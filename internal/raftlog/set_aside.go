package raftlog

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
	"github.com/wilvane/tidemark/internal/watermark"
)

// A segment that is missing or incomplete may return, and the others may hold the last copy of a write. After a loss, Open
// therefore sets the log aside, and starts a generation with higher segment numbers. Each Open then indexes what an
// earlier generation has before or beyond the live one. Nothing is copied, so the repair needs no free space.

const (
	// startSuffix ends the name of an empty file whose number is the first of a generation.
	startSuffix = ".start"
	// generationGap leaves room for absent segments after the last one of a generation.
	generationGap = 1 << 20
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

// adoptSources takes over the files of the earlier generations, and opens those in which restoreGroups has found entries.
func (log *Log) adoptSources(sources []*restoreSource) error {
	log.setAsideSegments, log.setAsideTimestamp = map[uint64]*segment{}, hlc.MaxTimestamp
	for _, source := range sources {
		if source.firstNumber != 0 {
			log.setAsideNames = append(log.setAsideNames, formatFileName(source.firstNumber, startSuffix))
		}
		for _, number := range source.listSegmentNumbers() {
			log.setAsideNames = append(log.setAsideNames, formatFileName(number, segmentSuffix))
		}
		for _, summary := range source.segments {
			log.setAsideSegments[summary.Number] = &segment{header: summary.SegmentHeader, own: contents{lowestTimestamp: summary.LowestTimestamp}}
		}
	}
	log.countSlots()
	for _, source := range sources {
		if log.setAsideTimestamp = min(log.setAsideTimestamp, source.lowestTimestamp); !source.isIntact {
			log.hasUnreadSetAside, log.uncutSegments = true, append(log.uncutSegments, source.segments...)
			if !source.endsAtWitness {
				log.setAsideTimestamp = 0
			}
		} else if err := log.cutStaleBytes(source.segments); err != nil {
			return err
		}
		for index, summary := range source.segments {
			adopted := log.setAsideSegments[summary.Number]
			if adopted.entryCount == 0 {
				continue
			}
			var err error
			if adopted.file, err = log.options.FS.Open(log.getPath(summary.Number, segmentSuffix)); err == nil && index == len(source.segments)-1 {
				err = rewriteLastBatch(adopted.file, summary)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// cutStaleBytes removes what follows the valid batches of segments: damage, or the rest of an earlier use of their files.
func (log *Log) cutStaleBytes(segments []SegmentSummary) error {
	for _, segment := range segments {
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
func (log *Log) GetSetAsideTimestamp() hlc.Timestamp {
	if log.hasUnreadSetAside {
		return 0
	}
	return log.setAsideTimestamp
}

// AddWatermarks adds the log's files to builder. Unreadable parts suggest an old disk unless the witness has excluded that.
func (log *Log) AddWatermarks(builder *watermark.Builder) {
	builder.AddAllKeys(min(log.GetLowestTimestamp(), log.setAsideTimestamp))
	if log.hasUnreadSetAside {
		builder.AddPresumed(0)
	}
}

// endsAtWitness reports whether the last segment of damaged has the last batch that was synced, so that it is no old copy.
func (log *Log) endsAtWitness(damaged generation) bool {
	numbers := damaged.listSegmentNumbers()
	if log.options.Witness == nil || len(numbers) == 0 {
		return false
	}
	var last decodedSegment
	last.decodeFile(log.options.FS, log.getPath(numbers[len(numbers)-1], segmentSuffix))
	lineage, sequence := log.options.Witness.Load()
	return lineage != 0 && last.Lineage == lineage &&
		(last.FirstSequence+last.BatchCount > sequence || containsLaterBatch(last.data[last.ValidBytes:], last.Salt, sequence-1))
}

// GetSetAsidePins returns the groups that have entries in those files.
func (log *Log) GetSetAsidePins() (pins []Pin) {
	for _, group := range log.groups {
		if count := group.countEntriesBefore(position{segment: log.segments[0].header.Number}); count > 0 {
			pins = append(pins, Pin{group.key, group.baseIndex + uint64(count)})
		}
	}
	return pins
}

// PlanSetAsideRemoval returns a task that durably removes those files, and a function to call on the loop after its success. A segment
// in which a group has entries is only cut to its valid batches, and keeps the start files. The task is nil if it would do nothing.
func (log *Log) PlanSetAsideRemoval() (task func() error, finish func()) {
	keptNames, keptTimestamp := map[string]bool{}, hlc.MaxTimestamp
	var removedSegments []*segment
	for _, number := range slices.Sorted(maps.Keys(log.setAsideSegments)) {
		adopted := log.setAsideSegments[number]
		if adopted.releaseSequence > log.syncedSequence {
			log.requestWrite()
		} else if adopted.entryCount == 0 {
			removedSegments = append(removedSegments, adopted)
			continue
		}
		keptNames[formatFileName(number, segmentSuffix)], keptTimestamp = true, min(keptTimestamp, adopted.own.lowestTimestamp)
	}
	isKept := func(name string) bool { return keptNames[name] || len(keptNames) > 0 && path.Ext(name) == startSuffix }
	removedNames := slices.DeleteFunc(slices.Clone(log.setAsideNames), isKept)
	cutSegments := slices.DeleteFunc(slices.Clone(log.uncutSegments), func(uncut SegmentSummary) bool {
		return !keptNames[formatFileName(uncut.Number, segmentSuffix)]
	})
	if len(removedNames) == 0 && len(cutSegments) == 0 {
		return nil, nil
	}
	task = func() error {
		return log.runUnlessClosed(func() error {
			for _, removed := range removedSegments {
				if err := removed.closeFile(); err != nil {
					return err
				}
			}
			for _, name := range slices.Backward(removedNames) {
				if err := log.options.FS.Remove(path.Join(log.options.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return errors.Join(log.options.FS.SyncDirectory(log.options.Directory), log.cutStaleBytes(cutSegments))
		})
	}
	return task, func() {
		log.setAsideNames = slices.DeleteFunc(log.setAsideNames, func(name string) bool { return !isKept(name) })
		log.setAsideTimestamp, log.hasUnreadSetAside, log.uncutSegments = keptTimestamp, false, nil
		for _, removed := range removedSegments {
			delete(log.setAsideSegments, removed.header.Number)
		}
	}
}

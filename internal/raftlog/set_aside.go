package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/wilvane/tidemark/internal/hlc"
)

// A segment that is missing or incomplete may return, and the others may hold the last copy of a write. After a loss, Open
// therefore sets the log aside, and starts a generation with higher segment numbers. Each Open then copies what an
// earlier generation has beyond the live one, until the node has been repaired.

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

// shouldSetAside is false if a copy of live does not fit, and an operator has accepted that it is cut off in place.
func (log *Log) shouldSetAside(live generation) (bool, error) {
	source, err := log.readGeneration(live)
	if err != nil {
		return false, err
	}
	var byteCount int
	for _, group := range source.groups {
		byteCount += group.GetEntryBytes(0, group.GetLastIndex()+1)
	}
	return log.options.CheckCopySpace(uint64(byteCount))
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

// restoreGenerations copies what the groups of earlier have beyond the live ones.
func (log *Log) restoreGenerations(earlier []generation) error {
	log.setAsideTimestamp = hlc.MaxTimestamp
	for _, restored := range earlier {
		if restored.firstNumber != 0 {
			log.setAsideNames = append(log.setAsideNames, formatFileName(restored.firstNumber, startSuffix))
		}
		for _, number := range restored.listSegmentNumbers() {
			log.setAsideNames = append(log.setAsideNames, formatFileName(number, segmentSuffix))
		}
		source, err := log.readGeneration(restored)
		if err != nil {
			return err
		}
		if log.setAsideTimestamp = min(log.setAsideTimestamp, source.lowestTimestamp); source.intactSummary == nil {
			log.setAsideTimestamp = 0
		} else if err := log.cutStaleBytes(source.intactSummary); err != nil {
			return err
		}
		if err := errors.Join(log.restoreGroups(source), source.closeFiles()); err != nil {
			return fmt.Errorf("copy the entries of the segments that are set aside: %w", err)
		}
	}
	return nil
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

package repository

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/wilvane/tidemark/internal/backup/backuppb"
	"github.com/wilvane/tidemark/internal/keyspan"
)

// checkedFileCount is the number of files in a window, which is the part of one stream that a pass lists.
const checkedFileCount = 4 * pageLength

// LostChanges describes a change file that the catalog has, and the store lacks. No base below EndTimestamp is continued in Span.
type LostChanges struct {
	Span         keyspan.Span
	EndTimestamp uint64
	Err          error
}

// LossDetector compares the catalog's change files with the store's. It leaves the catalog as it is, because a listing does not
// prove that a file's rows are erased.
type LossDetector struct {
	// PassNumber selects the window of each stream. It may start at any value.
	PassNumber uint64
	// lossesByWindow has the result of each window's last listing, unless that was complete.
	lossesByWindow map[fileRange][]LostChanges
}

// RunPass lists the next window of each of the writer's streams. It ignores the runs that end at or below baseTimestamp.
func (detector *LossDetector) RunPass(ledger *Ledger, baseTimestamp uint64) error {
	var windows []fileRange
	runsByStream := mapChangeRuns(ledger.State.Catalog)
	for _, stream := range slices.Sorted(maps.Keys(runsByStream)) {
		runs := slices.DeleteFunc(runsByStream[stream], func(run *backuppb.Run) bool { return run.EndTimestamp <= baseTimestamp })
		if len(runs) == 0 || stream.GetWriterID() != ledger.State.Summary.WriterClusterId {
			delete(runsByStream, stream)
			continue
		}
		firstIndex, lastIndex := runs[0].FirstSequence/checkedFileCount, uint64(0)
		for _, run := range runs {
			lastIndex = max(lastIndex, run.LastSequence/checkedFileCount)
		}
		first := (firstIndex + detector.PassNumber%(lastIndex+1-firstIndex)) * checkedFileCount
		runsByStream[stream], windows = runs, append(windows, fileRange{stream, first, first + checkedFileCount - 1})
	}
	losses := make([][]LostChanges, len(windows))
	err := ledger.store.RunConcurrently(len(windows), func(index int) (err error) {
		losses[index], err = ledger.findLostChanges(windows[index], runsByStream[windows[index].stream])
		return err
	})
	if err != nil {
		return err
	}
	detector.PassNumber++
	if detector.lossesByWindow == nil {
		detector.lossesByWindow = map[fileRange][]LostChanges{}
	}
	for index, window := range windows {
		detector.lossesByWindow[window] = losses[index]
	}
	maps.DeleteFunc(detector.lossesByWindow, func(window fileRange, found []LostChanges) bool {
		return len(found) == 0 || runsByStream[window.stream] == nil
	})
	return nil
}

// ListLosses returns the known losses, in a deterministic order.
func (detector *LossDetector) ListLosses() []LostChanges {
	losses := slices.Concat(slices.Collect(maps.Values(detector.lossesByWindow))...)
	slices.SortFunc(losses, func(left, right LostChanges) int { return strings.Compare(left.Err.Error(), right.Err.Error()) })
	return losses
}

// findLostChanges returns the newest missing file in window of each of runs.
func (repository *Repository) findLostChanges(window fileRange, runs []*backuppb.Run) (losses []LostChanges, _ error) {
	names, err := repository.listFiles(window.stream, window.first, checkedFileCount+pageLength/2) // Temporary copies may lie between them.
	if err != nil {
		return nil, err
	}
	isListed, nextFiles := map[uint64]bool{}, map[uint64]*DataFile{}
	for _, name := range names {
		isListed[name.Sequence] = true
	}
	for _, run := range runs {
		sequence := min(run.LastSequence, window.last)
		for isListed[sequence] {
			sequence--
		}
		if sequence < max(run.FirstSequence, window.first) {
			continue
		}
		if nextFiles[sequence] == nil {
			if nextFiles[sequence], err = repository.openNextFile(window.stream, sequence); err != nil {
				return nil, err
			}
		}
		end, next := run.EndTimestamp, nextFiles[sequence]
		if pieces := next.selectPieces(run); len(pieces) > 0 && next.Name.Sequence <= run.LastSequence {
			end = pieces[0].StartTimestamp
		}
		missing := newInvalidError(path.Join(window.stream.getPath(), formatSequence(sequence)+"-*"), fs.ErrNotExist)
		losses = append(losses, LostChanges{run.Span.GetKeySpan(), end, missing})
	}
	return losses, nil
}

// openNextFile returns the first valid file of stream after sequence, or one without pieces.
func (repository *Repository) openNextFile(stream Stream, sequence uint64) (*DataFile, error) {
	names, err := repository.listFiles(stream, sequence+1, pageLength)
	for _, name := range names {
		if file, err := repository.OpenDataFile(name, false); !errors.Is(err, ErrInvalid) {
			return file, err
		}
	}
	return new(DataFile), err
}
